# Unrelated counts decided whether a rule failed

**Who found it.** An independent review of 7143d708.

**How it showed.** A rule with `q = 6 / d, if(d = 0, 0, q) > 1` and a count by `q` failed, but was complete with three more counts that always hold.

**Cause.** The error check has two forms. The one that splits left out every test that mentions a failed value. The one with stand-ins evaluated the test, and so saw that it does not need the value.

**Fix.** The manual says that a condition counts if it can be computed without the failed result, so the second form is right. A body whose `if` chooses between values that may have failed now always has stand-ins.
The reference evaluator followed the first form, and now asks only for the value that is chosen. A rank in such a check is still computed by sorting.

**Cost.** Such a check has one more relation for each aggregate.

**Test.** `ConditionalsTest.aTestThatDoesNotChooseAFailedValueGuardsItWhateverElseTheRuleHas`, and the last program of `PassConditionsTest`.
