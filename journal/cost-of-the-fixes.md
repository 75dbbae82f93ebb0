# What the fixes cost

On the main job, with no faults and no spills, first runs are about a quarter slower. Loads are about a fifth slower, though they vary much.
A query that spills most of its state is about five times slower (5.4 to 27 seconds, on a busy machine), since every block that has been on disk is now verified.
Parity takes 3 to 5% more disk. Which fix costs how much of the time was not measured.

`bin/benchmark --rows 50M --runs first` ran three times for each build, in turns, on one machine of 32 cores whose host was shared.
The figures are seconds: the median of each run's own median, and their range. Every answer was exact.

| | `568aeee1` | `52d317fb` |
| --- | --- | --- |
| lineage | 3.2 (3.1 to 3.6) | 4.5 (4.4 to 4.7) |
| components, 900 snapshots | 7.0 (6.9 to 7.0) | 7.7 (7.6 to 7.8) |
| shortest paths, 900 snapshots | 2.3 (2.0 to 2.4) | 2.9 (2.8 to 3.0) |
| geometric mean | 3.7 (3.5 to 3.9) | 4.7 (4.6 to 4.7) |
| loading for shortest paths | 1.6 (1.5 to 1.6) | 1.8 (1.7 to 2.5) |

An earlier comparison, on a noisier host, put `94818373` at 8% slower than `568aeee1`, which was within its noise.

No stage here lasted 20 seconds. Longer ones now always checkpoint, so a long index build sends its rows twice. That was not timed,
and nothing was timed on separate machines.
