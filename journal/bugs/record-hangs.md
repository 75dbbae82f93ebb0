# Credentials on a hung file system went unreported, and kept a coordinator from stopping

**How it showed.** With the credentials' file system frozen, every load took 5 s longer and [the coordinators' records](old-coordinators.md) fell behind, but no log said so. A coordinator that was told to stop did not finish closing.

**Cause.** `CoordinatorRecord` warned only of a write that failed, and not of one that never returned. Closing it waited for that write without a limit.

**Fix.** The leader gives the same warning when its wait runs out, and closing waits for 5 s at most. Only the first change of an outage waits: later ones would be acknowledged unrecorded all the same. The cost is that a change in the last 5 s of an outage is now recorded just after its acknowledgement, and not before. A kernel that holds the write uninterruptibly, as a frozen disk does, still keeps the process from ending.

**Test.** `CoordinatorRecordTest.aFileSystemThatHangsIsReportedAndDoesNotKeepTheNodeFromStopping`.

**Since then.** No change is [acknowledged during such an outage](unreadable-fence.md).
