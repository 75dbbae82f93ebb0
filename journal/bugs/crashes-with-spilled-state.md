# A run of crashes costs over a minute each when state is spilled

**How it showed.** On real machines with half the memory and a crash every 40 s, recoveries [took up to 95 s](../decisions/deep-graph.md#still-open). In the simulator, components
on five nodes lost 266 s to eight such crashes, and one recovery took 175 s.

**Cause.** Late in the stage a partition takes 12 to 15 s to restore. Its first checkpoint for a new backup takes 25 to 30 s, because firing shares the worker. With memory short, a
worker writes those one at a time, and a crash leaves it up to three to write. So the next crash comes before every partition has a backup again. It meets a
checkpoint from before the last crash, or two partitions on one worker. Little time is left for firing, so one recovery's redoing also outlasts the next crash.

**First attempts.** [Standbys](crash-in-an-index-build.md) take most of the restoring out of the handovers between crashes. We tried these on the drill's four seeds, and kept none of the others.

| tried | worst recovery of each seed, up to where the drill stops |
| --- | --- |
| standbys alone | 64 to 121 s on the first seed; one other passed |
| firing gives way to the checkpoint of a partition that has no backup | 60 to 121 s. Backups were replaced sooner, but the same worker then redid its firings later |
| that, and standbys beside a worker's own partitions though memory is short | 60 to 112 s on three seeds, and one passed. On real disks it would thrash |
| later, the reverse: copying for new backups gives way to firing | 123 to 188 s, against 34 to 126 s without it |
| as a bound: the copying of partitions that were taken over is charged a sixteenth of its time | 26 to 36 s, and every seed passes |

The work between two crashes is nearly all restoring and copying, in whatever order it is done. A fix must make that less: a new owner would have to continue
the stream that it restored, and pass it on as a file. The last row shows that this would be enough, if a file is that much cheaper to copy, but it changes only what the simulator charges.
It was not built: every kind of store would have to know what its restored stream holds, also when that ends within a checkpoint, and a mistake there is a wrong answer. The queries do end, with exact answers.

**Fix.** Once components were [flooded](../decisions/flood.md), the drill's query took 188 s undisturbed and 449 s with its crashes, on seed 3. An average worker spent 53 s on full checkpoints, 60 s on restores and 30 s on standbys.
A full checkpoint of spilled slots is now a list of runs (`163ada36`). The worker copies whole lines in order, another thread packs them, and storage sends the files. That seed then took 301 s, and its worst recovery 35 s. All of 16 seeds passed.

**At `107737af` two of its four seeds fail again.** Their eight crashes cost 224 and 255 s in all, where about 190 are allowed. Restores and full checkpoints stay cheap, and the time goes on evaluating again.
On seed 2, partitions move back under a second after their node returns, and only two crashes meet the flood. The changes to handovers up to `c9f7e954` are suspected, but were not bisected.

**At `697a3d57` all of 16 seeds pass,** with the limits unchanged. The checker put 16 delays down to the other crashes of the run. The known issue stays, because only real machines can settle it.

The simulator flatters this: it charges nothing for packing or sending a run, and its sections of four rows are mostly headers. **On three real processes, 0.3.0 still has the defect:** [six crashes cost 284 seconds](../runs/cost-of-one-crash-in-0.3.md), and two of them reported over 60.
The drill also needs the broadcast graph of cells (`6809f987`), before which its query took 1,013 s with no crash.

**Test.** The drill `RUN_OF_CRASHES_WITH_SPILLED_STATE`, unchanged.
