# On a small node, a query with a large program never gave its status

**Found by** a tester of 0.2.0, as a lead. On a node of 500M it repeated at the twentieth program of 500 KB.

**Cause.** Compiling a large program needs 50 of that node's 90 MiB. A quarter is promised to stages even while none runs, and the catalogue had grown to take nearly another. Neither gives way, so the request waited, got a 503, and was repeated for good.

**Fix.** While other requests hold little, one may borrow from the stages' idle quarter as much as the catalogue takes.

**The cost.** Stages that start meanwhile can overdraw the budget until that request ends.

**Test.** `HeapBudgetTest.theLargestLeaseFitsAnIdleNodeWhateverTheCatalogueTakes`.
