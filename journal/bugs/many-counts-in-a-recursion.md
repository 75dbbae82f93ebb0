# A recursive rule with eleven counts was refused

**How it showed.** By reading, and then by test. Eleven counts, each over a group of its own that only the recursion gives, failed with "too many aggregates and computed values". For some bodies that happened only if the
counted relation was large.

**Cause.** Each count split the rule in two, for the groups with rows and those without. The zeros were filled in first only if the groups were known before the recursion.

**Fix.** Such a rule now computes each in place, or else in rounds that fill in the zeros. The first fix did so from ten counts on, and nine beside one more aggregate were still refused, since each case repeats the other aggregates.
A rule now splits only if its cases have at most 512 aggregates between them, which allows six counts. One with seven to nine, or whose many counts share one group, may be slower if it needs rounds.

**Test.** `PlannedRoundsTest.aRecursionMayPickTheGroupsOfManyCounts` and `eachCaseOfNineCountsNeedNotRepeatAFurtherAggregate`.
