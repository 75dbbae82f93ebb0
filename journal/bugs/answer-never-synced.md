# A finished answer had only one synced copy

**How it showed.** Seed 801 of the simulator, on two hosts. Queries 3 and 5 were reported complete. Seconds later one host came
back with an old disk while the other lost power, and part of both answers was on no node. Only one host had lost synced data, so nothing should have been lost.

**Cause.** Both answers included a table that began as an uncopied intermediate (`CopyPolicy`). An owner writes such a table without waiting for an
fsync, which follows 15 seconds later. When the table became an answer, the leader asked for copies and waited for both holders' reports. The backup
synced what it fetched. The owner's file was "verified" already, so the owner reported it at once. The same held for every derived table whose copies
began late, and for a spare copy's guarantors.

Storage did sync a table that stopped being staged, but only if it was irreplaceable. Even that missed a file that was still being written or fetched
when the manifest changed.

**Wrong guesses.** The two queries had many snapshots and their partitions had moved, so snapshots' tables and `ReplicaGc` were read first. Neither was at fault.
Printing the unsynced files at the power cut showed tables 39 and 90, which were the lost ones.

**Options.**

| option | why, or why not |
| --- | --- |
| Drop the condition "irreplaceable" | One line, but it leaves the race, and takes a large table's mappings from its readers until the whole file has been checked. |
| Sync every uncopied table as it is written | Every stage would wait for the disk, which is what those tables are meant to avoid. |
| Record for each file whether it was synced | Chosen. No event has to be caught at the right moment. |

**Fix.** `LocalParts.isStored` compares what was done for a file with what its table requires now. Reports, answers to offers and confirmations all ask that. A file that falls
short is missing to repair, which checks it on the device, gives it its parity and syncs it. Its readers keep their mappings meanwhile. The cost is one read of the
owner's file, while the backup fetches it.

**Test.** `StagedPartsTest`. Five of its six cases failed before the fix.
