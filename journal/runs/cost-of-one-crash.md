# What one crash costs each kind of long stage

These are the first rows of `bin/benchmark --scenarios crashes --loss crash`, on three nodes that shared one core.

| stage | seconds without a fault | crash after | seconds more | reported |
| --- | --- | --- | --- | --- |
| a count in slices | 194 | 174 | 10.2 | 20.4 |
| a spilled recursion | 217 | 195 | 21.0 | 38.1 |
| a seal | 207 | 186 | 7.1 | 23.7 |
