# Compiled rules against vectors

[evaluation.md](evaluation.md) chose vectors on paper. This is the measurement.

Commit `e4373d0` uses the JDK's class-file API to turn a probe of a table, and all the arithmetic after it, into
one loop. It reads each match from the file, keeps the row in registers and stores only what is sent. A vector
in which a row overflows is done again by the ordinary operators, so faults keep their meaning. Classes are
cached, so a repeated query does not pay for compiling again.

Shortest paths on 64 million power-law edges, index kept, two nodes of four threads on an 8-core EPYC virtual
machine. Both clusters were up together and took turns. Digests were equal.

| seconds | vectors | compiled |
| --- | --- | --- |
| `d + w` | 0.82, 0.85, 0.77, 0.87, 0.84, 0.82, 0.73 | 0.76, 0.77, 0.83, 0.84, 0.81, 0.84, 0.79 |
| `d + ((w*w*3 + w*5 + 7) % 251 + w/3 + 1)` | 0.86, 0.84, 0.79, 0.85, 0.85 | 0.84, 0.74, 0.81, 0.87, 0.82 |

The medians differ by 1% and 4%, which is within what one run differs from the next. We had expected the second
rule to show a clear gain, since vectors make ten passes for it, two of them dividing. But ten passes over
1,024 values in the first-level cache barely show beside the probe's wait for each vertex's edges, the
sent-cache's miss and the merge's two, and compiling removes none of those.

We did not fuse the sent-cache or the merge into the loop. They are quick because they overlap a vector's
misses ([hot-loops.md](hot-loops.md)), which a loop over one row would give up.

**Vectors stay.** The trial was about 300 lines for five operators on one type, and `38e4d68` removes it.
