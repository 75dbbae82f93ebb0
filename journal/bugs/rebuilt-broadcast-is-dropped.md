# A broadcast table was dropped just after its lost parts had been rebuilt

**How it showed.** Seed 4 of the new drill `FAULTS_AS_CONTACTS_ARE_FILTERED` sealed a stage twice after one power cut. The answer was right.

**The cause.** Every node reads all parts of a broadcast table, so every node reported the lost ones as unavailable. Their owner rebuilt them, and their backups copied them.
The leader then took the table for safe and forgot its plan, while the other nodes had not yet looked again. With no plan, their reports made it drop the table.

**The fix.** `CopyPolicy` keeps a plan until no node reports a part of its tables as unavailable. That costs nothing. The drill fails on that seed without it.
