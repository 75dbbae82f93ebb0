# A long load's first fault cost minutes

**Found by** an independent review of `7143d708`, in [the journal's own figures](../decisions/undisturbed-loads.md#what-a-fault-now-costs).

**How it showed.** In `LongLoadTest`, one fault added 63 to 170 simulated seconds to a load of about three minutes. The test asserted only that checkpoints began afterwards.

**Cause.** A load of 100,000 rows or more took no checkpoints until its first fault, so that fault had it sorted again from the start. This was a choice for speed, which gained no time on separate machines.

**Fix.** The choice is undone, and a load follows `CheckpointPolicy` like any stage of one pass. Its larger sort buffers, full frames and slack waves went too, since a checkpoint would wait for them.

**Test.** `LongLoadTest` requires checkpoints of a load without faults, and times each fault against that load. `CostPerRowTest` again requires a byte of checkpoints for each row, and not half of one.

**Cost.** In `CostPerRowTest`, a long load sends 18 to 41% more bytes, and writes 12 to 30% more. It was not timed on real processes.
