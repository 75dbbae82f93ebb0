# Repartitioning

**Outcome.** The number of partitions changes by itself when the cluster is idle and far from the size that it was chosen for.
No file is rewritten.

## The problem

The first load fixed the number. A cluster begun on 4 machines had 24 partitions, and could never use more than 24 workers.

## Options

Only the last was built.

| | |
| --- | --- |
| Always 1,200 | every lookup on a small cluster would pay for all of them ([placement](placement.md)) |
| Split and merge hash ranges under running queries | checkpoints, rewinds and every index would have to follow |
| Only add partitions, for new data | old data would stay on 24 nodes, and a cluster could not shrink |
| **A part lies in its number modulo the count** | chosen |

Loaded rows lie anywhere, and indexes are a cache, so only saved tables have to forget their routes. A load numbers its blocks on
past the last partition, which spreads them evenly over any later count. Moving the files is ordinary repair, and an old copy is
deleted by the old rule, once the new holders confirm theirs.

## Tried

On processes, from 3 nodes to 10: 24 partitions became 60, two queries kept their digests, and the nodes held 58 to 71 MB each.
Drained back to 3 it kept its 60, which is within the bound. The drill `GROWN_AND_SHRUNK` goes from 3 to 20 and back, and empties
a disk while the files move. It has not been tried at 200 machines.

## Left as it is

A cluster that is never idle keeps its number. A saved table has only as many files as there were partitions when it was made.
The number does not follow the size of the data.
