# Disk space

**Outcome.** The leader hears each disk's usage, and makes room in a fixed order: it evicts indexes, has the youngest large query
yield, and last fails the query that cannot fit alone. Partitions move only off a disk that is smaller than the rest.

## The problem

Any refused write made a node give up its partitions. When one query filled the disks of 198 machines, that happened some 90
times in five minutes (not our figure). And kept indexes were limited by number, so queries failed beside gigabytes of them.

## Whose fault is a full disk?

| rule | |
| --- | --- |
| Never move partitions | simplest, but one disk that another program fills would again fail every query ([storage](storage.md#one-full-disk)) |
| Move them if the other disks have room | a query with a hub fills one disk after another, while the rest have room |
| Stop the query first, and move them if the disk stays full | a long query loses its work to somebody's log file |
| **Move them if the disk's capacity, used plus free, is well below the median** | chosen: no query changes that sum |

The first three were reasoned about and not built. With the test of capacity switched off, all 8 seeds of
`DISKS_FILLED_BY_ONE_QUERY` move partitions. The rule replaced three timers: a worker's wait to lose its partitions, a node's
own judgement that it had room again, and the doubling of its time away.

## The cache

We first meant to bound idle indexes by the free space. On the institute's disks (24 GB, of which input and indexes take most)
that would evict the main job's indexes after every run. So the cache may fill four fifths of what data sets leave, and shrinks
as queries grow. A query pins what it has built, or it could build two indexes in turn for ever.

## Admission

A plan tells only what flows from a scan to a store unconditionally, so that is the estimate, times four. It is often wrong, and
yielding corrects it. We considered remembering each program's peak, and left it out: the job that matters is a first run.
A query is refused in advance only on a lower bound, from one column's distinct values. A recursion that will not fit cannot be
told from one that will, and fails when it has filled the disks.

## Measured

Four processes with `--memory 1G --disk 480M`, and 12 million edges of a 900-snapshot forest: the institute's 160 bytes of disk
an edge, at a fiftieth of its density. The machine was busy, so the times are rough.

| | |
| --- | --- |
| components, alone | 6.9 s |
| eight at once, each answer dropped when complete | all exact, the last after 56 s; four yielded once; two indexes evicted |
| eight of components, shortest paths and heights | all exact, the last after 32 s; one yielded |
| a recursion without end, beside a small query | failed after 20 s, having been given the cache and one new epoch; no partition moved |
| three recursions of 48 million rows, with `--memory 600M` on three nodes | 3.2 s alone; 12.6 s for all, one yielding its memory |

The estimate for components was about half of the truth, which is why every second one yielded.

## What went wrong

- The first version failed a query 1.5 s after any refusal. But parts and checkpoints are written again, and the previous
  stage's files take seconds to go, so a query that fits could have failed. Deletions under way now count as room.
- A deleted file keeps its space until the collector unmaps it, and the pauses between collections had grown to two minutes
  whatever was deleted meanwhile. New deletions now reset them.
