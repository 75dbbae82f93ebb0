# What the fixes cost

On the main job, with no faults and no spills, first runs are about a quarter slower, and lineage by nearly half. Loads are about a third slower, though they vary much.
A query that spills most of its state is about five times slower (5.4 to 27 seconds, on a busy machine), since every block that has been on disk is now verified.
Parity takes 3 to 5% more disk. Which fix costs how much of the time was not measured.

`bin/benchmark --rows 50M --runs first` ran three times for each build, in turns, on one machine of 32 cores whose host was shared.
The figures are seconds: the median of each run's own median, and their range. Every answer was exact.

| | `568aeee1` | `5b11d837` |
| --- | --- | --- |
| lineage | 3.0 (2.9 to 3.2) | 4.4 (4.1 to 4.6) |
| components, 900 snapshots | 6.8 (6.8 to 7.0) | 7.5 (7.4 to 7.7) |
| shortest paths, 900 snapshots | 2.4 (2.3 to 2.8) | 3.0 (2.6 to 3.2) |
| geometric mean | 3.7 (3.7 to 3.8) | 4.6 (4.3 to 4.9) |
| loading for shortest paths | 1.5 (1.5 to 1.7) | 2.1 (1.9 to 2.2) |

Earlier comparisons with `568aeee1` put `52d317fb` at 27% slower, with loads a fifth slower, and `94818373`, on a noisier host, at 8% slower.

The last fixes cost nothing that this shows: `4647d0a4` had a geometric mean of 4.6 (4.5 to 4.8), and `333c0b1c` 4.6 (4.5 to 4.6). It does not time restores,
which now decode each file twice, or loads from files, which check a file's version before each block.

No stage here lasted 20 seconds. Longer ones now always checkpoint, so a long index build sends its rows twice. That was not timed,
and nothing was timed on separate machines.
