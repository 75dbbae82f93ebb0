# `match-components` left a failing relation underived

**How it showed.** A relation that divides by zero was read only by a propagation rule that a parameter had switched off. The
query failed only with the pass off.

**Cause.** Whatever the operator's fallback clauses read was counted as evaluated, though the operator reads only its links.

**Fix.** Only what both ways derive counts as evaluated (`CertainRelations`). Other rules that may fail are checked by
themselves.

**Test.** `PlannedErrorsTest.inARelationThatOnlyADeadRuleOfComponentsReads`.
