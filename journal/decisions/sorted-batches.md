# Sorted batches

Batches were already packed: each column takes as many bytes as its range needs. Sorting a batch by its first
column lets that column travel as differences, and hands the receiver its keys in order. Commit `7012d08` does
so, with one counting pass and an insertion sort.

Shortest paths on 64 million power-law edges with random 64-bit ids, two nodes of four threads on an 8-core EPYC
virtual machine. Both clusters were up together and took turns. Digests were equal.

| | seconds, index kept | MB sent by the first query |
| --- | --- | --- |
| as they come | 0.82, 0.85, 0.77, 0.87, 0.84, 0.82, 0.73 | 665 |
| sorted | 0.86, 0.93, 0.87, 0.88, 0.85, 0.76, 0.89 | 666 |

It costs about 6% and saves nothing. A batch has at most 1,024 rows, so sorting takes ten bits off the *mean*
difference, but the *largest* is about seven times the mean and still needs eight bytes. Packing by bits would
save about one byte in nine here, and less on a large cluster, where a batch has some fifty rows. The receiver
gains nothing either, since it hashes the keys. Ids that are small or close together would fare better, but
plain packing already narrows those; we did not time them.

**Removed** in `38e4d68`. Two relatives of the idea were kept, both in [index-building.md](index-building.md): a
sender sorts 16,000 rows at once by partition, and a receiver sorts 32,000 at once by bin. What did cut the
bytes, by a third, was a larger sent-cache ([hot-loops.md](hot-loops.md#the-sent-cache)).
