# A query's totals left out its answer's third copy

**Found by** `CostPerRowTest`, once [answers had three copies](unread-rot.md).

**How it showed.** Shortest paths reported 74% of the bytes that the simulated network carried.

**Cause.** Nodes charge only running stages and loads, and the third copy is made after the last stage.

**Fix.** The leader adds the size of the copies that it orders. A first version left out their parity, and was 3.3% short on disk.

**What the copies cost.** With the more frequent checkpoints, the test's queries send 3 to 64% more and write 10 to 42% more. Components over deep trees are the worst, since their answer is large. Loads are unchanged.

**Test.** `CostPerRowTest`, whose recorded figures were raised by those amounts. Its tolerances are unchanged.
