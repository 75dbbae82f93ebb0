# Two races refused a sound backup for good

**Found by** a tester of 7143d708.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Removing a tag while a backup began gave a 404. | `BackupContents` looked up each tag and relation that it had listed, and passed on the refusal. | It answers that the data set is changing, so the client tries again. | `BackupContentsTest` |
| Of two overlapping copies of a commit, one got "no such backup under way". | The slower copy demanded the marker that the quicker had removed. | A copy that finds the backup finished writes nothing, and compares the manifest. | `BackupFolderTest` |
