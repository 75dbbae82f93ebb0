# Queries waited for hung disks beyond a quarter of the nodes

**Found by** an independent review of `7143d708`, in [the design's own account](../decisions/sick-nodes.md).

**How it showed.** With four hung disks among eleven nodes, two nodes kept their partitions, and the query waited until the disks answered again.

**Cause.** At most a quarter of the nodes lost their work for being sick. That limit keeps wrong verdicts from crowding the data onto a few nodes. A slow node still contributes, but one with a hung disk does nothing.

**Fix.** Hung disks do not count towards the quarter. Enough hosts and racks for the copies must still remain.

**What remains by design.** On two hosts, nothing can be acknowledged while one disk hangs, since an acknowledgement needs both. Nodes that are only slow keep their work beyond the quarter, so queries are slow but end.

**Test.** The drill `MANY_HUNG_DISKS` failed on both of two seeds without the fix.
