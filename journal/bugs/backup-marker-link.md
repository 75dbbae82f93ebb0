# A link with the name of a backup's marker emptied any file

**How it showed.** Somebody who could write under `--backups` linked `incomplete-x` to a node's parts. Beginning a backup there
emptied them.

**Cause.** The marker was opened for writing, which follows links. The folder was also used by name after its check, so a link
could take its place.

**Fix.** Files are only created, with `O_EXCL`. The folder is held by a descriptor (`FileHandle`), whose real place is what is
checked, and files are made through that descriptor. A node now needs `/proc` for this.

**Test.** `BackupFolderTest.aLinkIsNoMarker` and `aFolderThatIsSwappedForALinkIsNotFollowed`.
