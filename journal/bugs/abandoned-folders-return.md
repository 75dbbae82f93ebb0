# Coordinators served from the folders that a restore had given up

**How it showed.** A coordinator was restored from a backup, as the guide says, and acknowledged a load. Then the folder that had been given up came back, as a volume may at the next boot. With no worker to object, the coordinator served from it. The load was missing, and nothing warned of that.

**Cause.** [The coordinator's record](old-coordinators.md) counted only if its version was above the folder's. A restore uses versions again, so the abandoned folder can have the higher one and yet lack what the record names.

**Fix.** Until it has joined, a coordinator leads only from a log that includes both positions (`FolderIdentity.recordedElsewhere`). Deleting `last-seen` gives up both, as before. The cost: a record that can no longer be written must be deleted by hand after a restore, or it objects at every start of all the coordinators.

**Test.** `WrongStartTest.norDoesOneOnTheFolderThatARestoreGaveUp`.
