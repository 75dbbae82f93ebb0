# A backup that lacked `last-seen` counted as the operator's consent

**How it showed.** A coordinator was put back on a copy of its folder that lacked `last-seen`, as a copy of only `consensus/` and `store/` does. It ignored [its record](old-coordinators.md) of a later position. With no worker to object, the cluster would have served the old history and deleted everything loaded since.

**Cause.** Deleting that file is how the operator accepts a restore, and a missing file was taken for a deleted one.

**Fix.** Consent now needs something that no backup can hold. At each start, a coordinator copies its record into a folder that is behind it. The absence of `last-seen` gives the record up only if the folder's `position.*` has reached the record, so only if the file went after that start. The guide's procedure is unchanged: start, read the warning, stop, delete the file, start. The cost is that deleting the file before the first start no longer saves a step. A folder that a restore had given up needs the deletion twice. No format has changed.

**Test.** `CoordinatorRecordTest.aBackupThatLacksTheFileGivesNothingUpHoweverOftenItIsRestored`. `deletingLastSeenGivesThatUpForGood` and `WrongStartTest.norDoesOneOnTheFolderThatARestoreGaveUp` used to delete the file before the first start, and now follow the guide.
