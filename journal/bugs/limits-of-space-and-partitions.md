# Four limits of disks and partitions that break no promise

**How it showed.** Four findings were listed as open, and had never been compared with [the promises](../../verification/promise-list.md).

**Cause.** Each is a limit that the documents state.

| finding | why no promise is broken |
| --- | --- |
| A query that needs up to three times what admission is sure of fails only when the disks are full | P70's seconds are those of the operator's guide: a stage that is *certain* not to fit fails before it starts, and any other within seconds of a refused write. No more is possible in general, since only running a recursion tells how large it grows, or whether it ends. Refusing on the estimate would fail queries that fit, against P35: a million copies of one edge have a forest of two rows. |
| A cluster that is never idle never repartitions | P24 says that nothing is lost and that queries run meanwhile, and the guide says that it waits for an idle moment. The old number gives the same answers. Making an idle moment would hold every new query behind one of 90 minutes, against P78. A cluster that will grow much should be given `--partitions`. |
| One partition must fit in memory | That is P68's own condition. Beyond it the partition is still spilled and verified at every read, so the query is slow and not wrong. |
| Repartitioning and restoring lose a relation's clustering | P21, P24 and P106 are about rows. The next query builds an index and keeps it, as for any relation that was never clustered. |

**Fix.** None at the time. The second [has since been fixed](busy-cluster-never-repartitions.md).

**Test.** For the first, the drills `DISKS_FILLED_BY_ONE_QUERY` (at most 15 seconds from full to failed, alone, and no partition moves) and `DISKS_TOO_SMALL_FOR_COMPONENTS`. For the second and the last, `GROWN_AND_SHRUNK` and `RepartitioningTest`. For the third, the drill `ROT_IN_SPILLS`, in which a node's budget is one byte.
