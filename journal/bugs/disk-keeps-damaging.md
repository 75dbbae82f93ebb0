# A disk that kept damaging spills made a query recover for ever

**How it showed.** In the simulator, one node's spills were damaged throughout a query. On four nodes the query recovered every 25 seconds until it ended. On two it had recovered 118 to 317 times, and had not ended, at over twice its usual time.

**Cause.** After a damaged spill or table the backups take over, and the node then gets its share of the partitions back, as after a restart. Nothing remembered that it had failed.

**Fix.** The third time that one query meets damage on one node, that node holds no partitions until the running queries have ended, like one whose disk is small and full. The same bounds apply: at most a quarter of the hosts, and two always stay. If the node cannot be spared, the query fails the twentieth time, and names it. That is a new reason to fail, in place of a loop until the time limit. A new leader counts afresh, and so does each query.

**Test.** `DamagingDiskTest` and the drill `ENDLESS_ROT_IN_SPILLS`.
