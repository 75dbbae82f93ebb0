# A restored data set is unreadable after its holders restart

**How it showed.** In [a run on four processes](../runs/checks-on-one-machine.md), two nodes restarted together, on sound disks, 25 seconds after a restore. From then on four
partitions lacked a copy, a backup never ended, and pages were refused with "no reachable node holds partition 2". Every part was on two disks, with equal bytes.
A backup, a restore and a restart of all nodes show it too.

**Cause.** A part's file is named after its number, which may be any `int`. `PartFiles` listed only names whose number had at most nine digits, so a new process never
found the others. A restore spreads its blocks' numbers over the whole range, and a client of the API may choose any.

**Fix.** The pattern bounds no field, and a name is a part's if its numbers fit their types. The files were intact, and are found at the next start.

**Test.** `RepairTest.aPartWithTheLargestNumberIsFoundAfterARestart`.
