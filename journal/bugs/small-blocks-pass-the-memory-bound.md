# Many relations in many partitions outgrew `--memory`

**How it showed.** With 50 relations and 384 partitions, nodes of `--memory 448M` held 588 MiB.

**Cause.** Blocks under 64 KiB came from the C library without limit, and each store of each partition has several.

**Fix.** Past their share they must fit the budget beside the large blocks. If they do not, they are cut from slabs in the spill file (`SpilledSlabs`), and are
verified like any other spill. The same query now peaks at 322 MiB. Such blocks are not paged in again, and a full disk can now refuse one. Blocks of up to 256 bytes
still never spill; the heap, which holds about as much for each, bounds them.

**Test.** `BudgetedMemoryTest.smallBlocksStayWithinTheBudgetToo`.
