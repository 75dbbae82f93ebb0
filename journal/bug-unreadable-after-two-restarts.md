# A data set stayed unreadable after two nodes restarted together

**How it showed.** Once, in [a run on four processes](checks-on-one-machine.md). A restore was acknowledged, and a node was killed a second later. After 25 seconds, that node and
another restarted together, on sound disks. From then on four partitions lacked a copy, a backup never ended, and pages were refused with "no reachable node holds
partition 2". All nodes were up, no log had a warning, and every part was on two disks, with equal bytes.

**Cause.** Not found.

**Fix.** None was tried.

**Test.** None: it has not been reproduced.
