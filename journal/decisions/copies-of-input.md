# Copies of the input that differ

## The problem
`load --on-nodes` cuts each file into pieces, and any node may read any piece. If the machines have copies of their own
and one is stale, the data set is a mixture that never existed, and every answer over it is silently wrong. The loader
compared only the number of pieces, so two files of one size always passed.

## What was considered
| way | why not, or why |
| --- | --- |
| every node checksums all of every file | exact, but on a shared file system 200 nodes would each read all 6 TB. Not built as the usual way |
| two nodes read each piece and compare | doubles the reading, and two stale copies agree with each other. Not built |
| samples alone | misses the likeliest case, a few rows corrected in place. Not built |
| samples, and refuse if the times of last change differ | built first (`4db9719`). It refuses equal copies that were made with `scp`, or generated on each machine |
| **samples, and checksum everything if the times differ** | kept |

Equal times almost always mean one file on a shared file system, or a copy that `rsync` would itself trust. Different
times mean separate copies, and then each fits one machine's disk, so reading it once more is affordable.

## How it works
The node that plans a load puts a `Fingerprint` of the files into every task. A node checks it before it reads its
first piece, and so before it stores any row. Checking the receipts afterwards would not do: a node that dies half way
leaves blocks that count, and no receipt.

The planning node cannot know in advance whether whole checksums will be needed, and they are too dear to make in case.
So a node whose times differ answers `conflict`, and the client starts a new load with `compare_every_byte`. The first
tasks of the first load are wasted.

On three processes with separate copies of a 90 MB file, the load succeeded in 5.9 s on a busy machine, with both tries.
With one byte changed in one copy it failed, named the two nodes, and left no data set. The cost at scale was not measured.
[operations.md](../../docs/operations/cluster.md#machines) says what is still not noticed.
