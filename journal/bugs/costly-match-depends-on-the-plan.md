# Whether a `match` passed its bound depended on the plan

**How it showed.** A long symbol in a row that the rule leaves out failed the query if the plan matched first.

**Cause.** The bound was a resource limit, which ends the stage at once.

**Fix.** It is an evaluation error, so it counts only in a row that passes the rule's other conditions. The message names the
rule, and no longer the sizes.

**Test.** `matched` in `CornersTest`, and `ExpressionEvaluatorTest`.
