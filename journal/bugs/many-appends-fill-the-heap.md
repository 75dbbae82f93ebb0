# Small queries of a relation with 900 appends failed for want of heap

**How it showed.** A relation was loaded in 900 appends, on three nodes of 2G. Forty analysts each ran a count of one rule over it,
and ten failed with "its symbols and rules need more than 60 MiB of the heap", or a like figure. Before
[rules' vectors were charged](many-small-rules.md), the same job left the cluster without a leader.

**Cause.** Each append is an input of the stage, with its own chain of operators and about 70 KB of vectors. A worker kept every
chain until the stage ended.

**Fix.** In a stage of more than 64 inputs, a worker drops an input's chains when it has nothing more to fire, and makes them
again if more comes. All forty counts then complete. Chains that follow an exchange are still kept, and count towards the
[limit on vectors](../../docs/reference/limits.md#a-running-query).

**Test.** `PlannedQueriesTest.aStageOfManyInputsKeepsNoVectorsForThoseThatItHasRead`.
