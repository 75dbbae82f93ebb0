# A checkpoint that had lost a few seconds cost the whole stage

**How it showed.** In the drill `DISCARDED_ROWS` a node crashes, and then another whose checkpoints have lost their last 12 seconds. The answer was right,
but on every seed the stage was rewound to its start. A power cut to all machines could do the same.

**Cause.** A new checkpoint stream left out the parked rows that had fired before every partition's latest checkpoint. Checkpoints are fsynced up to
15 seconds late, so a rewind could still need those rows.

**Fix.** Rows are kept until they fired before what every partition had saved half a minute ago (`SavedHistory`). Backlogs and full checkpoints
hold up to 30 seconds more of fired rows. With memory short and a crash every 15 seconds, `RUN_OF_CRASHES_SHORT_OF_MEMORY` took 220 simulated seconds
in place of 192 (the means of eight seeds).
A checkpoint that is older still, as on a disk that was put back from a copy, is looked for elsewhere like a missing one. If it is the best there is, the rewind
goes to the start, as it does when [both copies are lost](two-disks-lost-at-once.md).

**Test.** `DISCARDED_ROWS` now also forbids a rewind to the start. `CHECKPOINT_FROM_BEFORE_DISCARDED_ROWS` checks the answer after one.
