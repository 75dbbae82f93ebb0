# A recursive rule with eleven counts was refused

**How it showed.** By reading, and then by test. Eleven counts, each over a group of its own that only the recursion gives, failed with "too many aggregates and computed values". For some bodies that happened only if the
counted relation was large.

**Cause.** Each count split the rule in two, for the groups with rows and those without. The zeros were filled in first only if the groups were known before the recursion.

**Fix.** With over nine counts and sums, such a rule computes each in place, or else in rounds that fill in the zeros. A rule whose many counts share one group did not need that, and may now be slower.

**Test.** `PlannedRoundsTest.aRecursionMayPickTheGroupsOfManyCounts`.
