# One large key in a slice cost a crash over a minute, or ended a node

**Found by** a tester of `7143d708`, on real processes.

**How it showed.** A count of close pairs met a halo of 15,000 members, and one crash repeated 73 seconds of joins. With no fault, the pairs of a halo of 12,500 members on nodes of 1G failed as "stuck" after nine
minutes, and the node exited.

**Cause.** A slice cannot end within a key. Its only defence is to have the stage planned again without slices, and that waited for 2^29 rows, whatever they cost. Meanwhile `RecentRows` kept every pair, was paged out,
and rehashed 134 million rows in one step. The leader also ignored the request if there was one worker, or if the owner had taken a snapshot.

**Fix.** A key now also counts as a hub after 20 seconds, at 256 MiB, or if it needs over 16 MiB and cannot reserve them. The leader acts on that whatever the workers or snapshots. A slice of several slow keys is begun
again in eighths after 40 seconds. A gap between steps counts for two seconds at most, so a pause has nothing given up. The bound on rows stays, since it finds a hub of cheap rows sooner.

**Tests.** `UnsavedWorkTest` and `SkewPolicyTest`.

**Cost.** More stages are given up, and their new plan sends every row. Time is elapsed time, so that happens sooner on a crowded worker.

**What is left.** [Other hash tables](hash-tables-grow-in-one-step.md) were mended later, and [the limits were shortened](no-slack-in-the-minute.md).
