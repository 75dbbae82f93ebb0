# Testing the runtime by itself

**Problem.** The runtime's own tests covered 41% of its lines at `0106c5a`, and none of the worker (not our own figure). A mistake in
the protocol showed only in the simulator, as a seed and a wrong digest, and nothing showed a newcomer what a race looks like.

## Transcripts

There are 26, in [runtime/src/test/resources/transcripts](../../runtime/src/test/resources/transcripts/README.md), and they run in 3 s.
The idea is etcd/raft's. Three choices were ours; only the chosen side of each was built.

- **They see only what crosses a seam:** frames, decisions and tables. Printing a partition's fields would have needed accessors that
  only tests use, and would tie each file to the classes of the day.
- **Frames are held by what they carry** (`hold c3`), not by link or number. A held batch keeps its generation open, so every generation
  that a transcript prints follows from the protocol, whatever the pace of waves. The three that need many rows print no generation.
- **Their stages are planned by hand,** so the planner cannot move a race. Nine programs in `queries` go through the real planner instead,
  as they are, as if they were large, with a crash in every stage, and with memory short too. Only their answers are compared.

Output that is recorded from the code proves only that the code has not changed. So each transcript names a planted flaw, and
`TranscriptsCanFailTest` requires it to fail with that flaw. **Two of the first 24 did not.** In one, the flaw was harmless, since a
status request repaired it. The other was meant to show partitions taking turns, and its turns were too small to be paged: no row waited
in a backlog for long, until the harness got larger checkpoint chunks, by which a turn is judged worth paging.

| `bin/coverage runtime` | lines covered, of 5,949 |
| --- | --- |
| without the transcripts and programs | 47% |
| with them | 95%; the least of any package is 88% |

They do not test threads, relays between many nodes, or real storage. Those are left to the simulator and the fault runner.

## A bug, found by reading

If a snapshot could not begin, for want of memory, the partition kept the job of the previous snapshot under the new one's number. It refused
once. If that wave was lost, it answered the next with the previous snapshot's part, and the leader committed a snapshot in which one partition's
file belonged to an older table. `snapshot-refused-in-a-lost-wave` showed that before the fix.

## Making it readable

- `CheckpointSender` had 16 mutable fields. It now has five stated states; sending and resending is `ChunkWindow`, and the reasons not to
  begin are `CheckpointGate`. Those three reasons are independent, so they stayed flags: as one enum they would have been every combination.
- `WaveHandler` acts on a wave, `WaveReporter` only reads, and `FailureDiagnoser` explains what went wrong.
- A partition's backlogs are `PartitionBacklogs`.

To see that behaviour had not changed, we ran 60 seeds with faults and 40 with ambushes before and after. All the simulator's totals were
equal, the 8,342,172 events among them.

Each module's lines and thresholds, before and after the redesign, are in [one of each](one-of-each.md#lines-and-thresholds).
