# What the fixes cost

On the main job, with no faults and no spills, first runs are about 8% slower, which is within the noise. Loads are about a third slower.
A query that spills most of its state is about five times slower (5.4 to 27 seconds, on a busy machine), since every block that has been on disk is now verified.

`bin/benchmark --rows 50M --runs first` ran three times for each build, in turns, on one machine of 32 cores whose host was shared.
The figures are seconds: the median of each run's own median, and their range. Every answer that we saw was exact.

| | `568aeee1` | `94818373` |
| --- | --- | --- |
| lineage | 6.0 (3.5 to 6.3) | 6.3 (5.1 to 8.5) |
| components, 900 snapshots | 10.8 (8.1 to 11.7) | 10.1 (9.1 to 13.0) |
| shortest paths, 900 snapshots | 3.5 (2.9 to 3.9) | 3.7 (3.3 to 4.4) |
| geometric mean | 5.7 (4.6 to 6.6) | 6.2 (5.3 to 7.9) |
| loading for shortest paths | 2.9 (1.8 to 2.9) | 3.6 (3.0 to 5.4) |

No stage here lasted 20 seconds. Longer ones now always checkpoint, so a long index build sends its rows twice. That was not timed,
and nothing was timed on separate machines.
