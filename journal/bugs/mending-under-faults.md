# Mending had never met other faults

**How it showed.** It did not. Every test of [mending](both-copies-damaged.md) ran on a cluster that was otherwise calm.

**Cause.** None was found. A mended file is a draft until it matches its part's CRC and has been synced, and the damaged file stays until then.

**Fix.** None was needed. Only a node that has a damaged file can mend it, and that takes room for a draft. So if a last copy is damaged and its disk is full, queries that need it stall until something is dropped. Nothing is lost.

**Test.** `MendingUnderFaultsTest` damages every copy of every part. It then pauses nodes, fills their disks, makes them unreadable, cuts their power between any two steps, drops tables, and changes the number and the holders of the partitions. Each part must end on just its replicas, with no other file left. The build runs 15 seeds, and `-Daccrete.seeds=300` passed too. Random cuts seldom fall between a rename and a sync, so a second test cuts the power after each step in turn. That one fails if a draft replaces its file before it is synced.
