# A crash in a long index build costs over a minute

**How it showed.** One of five simulated nodes dies in a build of 285 s, and is back after 5 s. The query ended 106 s late, and the node owned
nothing until then. The first stage of components was alike: a host with two of eight nodes, lost late in a stage of 150 s, cost 83 to 95 s.

**Cause.** The state of these stages is as large as their work, and one crash had it written or read five times. We counted each worker's steps by kind.

| after the crash | index build | components |
| --- | --- | --- |
| the backups restore, and nobody else works | 24 s | 13 s |
| they write full checkpoints, beside half as much work again | until the build ends, since a returned node was sent none | 40 s |
| the returned nodes restore, and nobody else works | | 35 s, in two handovers |

Moves that only evened out the backups began full checkpoints too. After ten seconds each of those paused firing on its worker.

**Fix.** There are three parts.

- The node that a partition is moving to restores it beforehand, as a warm `Standby`. The handover waits for that, for at most a minute.
  A standby is used only if it has read the stream that a restore would read, so recovery meets no new state, and its model is unchanged.
  Standbys alone brought components to 53 s, but the index build only to 93 s.
- An index build saves its sorted runs as the bytes that they are (`SortedRunCopier`), and a restore adopts them. That halved a full checkpoint,
  so returned nodes are now sent one. The crash costs 38 s. Rows with symbols are still saved and restored one by one.
- A full checkpoint is begun for a further backup only if the partition's owner is to change, or a holder is being drained. Others join when
  a stream begins anyway, or in the next stage.

A standby takes its partition's memory while the owner still has it, which does not count towards the quota. If memory is short, a worker
restores its standbys one after another, or keeps none if it owns partitions. That was run only in the simulator.
The log has a new field, `ReplicaSet.successor`. Nothing is added to a run without faults.

On four real processes that shared one busy core, a node was killed 25 s into a build of 40 million rows. It owned partitions within 15 s of its return,
while the build went on, and the answer was that of an undisturbed run.

**What remained.** The first restore still stops the stage, for about a seventh of its age in these drills, whose small chunks make restoring dear.
A stage of this kind that is several times longer still costs over a minute. Letting the others work meanwhile would not mend that, since the
worker that restores has its own share to do as well. The cost of checkpoints in a long build was not timed on real processes.

In `CRASH_LATE_IN_A_VERY_LONG_BUILD` the crash costs 125 s. The restore takes 64 s, and reads hardly more than the partition holds. The rest is lost while two workers have three partitions each, and copy one of them for a new backup.
We made that copying give way to firing. The crash then cost 96 s, but partitions went longer without a backup, and [a run of crashes](crashes-with-spilled-state.md) cost far more, so it was not kept.
Making the copying nearly free gained nothing. No order of this work brings the restore under a minute: the new owner would have to use the sorted runs where they lie in its checkpoint's file.

**The last fix.** [Arrangements](../decisions/arrangements.md) do just that, and replace the copier described above.

**Test.** The drills `CRASH_IN_AN_INDEX_BUILD`, `HOST_LOST_IN_COMPONENTS` and `DRAIN_IN_AN_INDEX_BUILD`; `StandbyTest`, `ArrangementTest`,
and `CheckpointSenderTest.noStreamIsBegunForAFurtherBackupUntilItIsAwaited`. The late crash is `CRASH_AT_THE_END_OF_A_VERY_LONG_BUILD`.
