# Eight faults of backups and restores

**Found by** testers of 5ef20a8a (the first three), earlier testers and reviews as leads (the next four), and a developer, by reading (the last).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `drop --snapshots` deleted rows of a relation that was restored from another run. | It kept its origin, although its backup had no record of a run. | It becomes `loaded` beside a recorded run. | `test_a_restore_into_a_simulation_adds_nothing_to_its_run` |
| A restored `member` had only some of its data set's snapshots. | The two records were merged. | Such a restore is refused. | the same |
| The note on an old save that may be stale vanished in a tag, a backup or a drop. | It was worked out from versions, which those lose. | A backup or a drop records the origin `perhaps_stale`, and tags get the note too. | `test_that_note_outlives_a_tag_a_backup_and_a_drop` |
| A backup of 300 relations failed under steady appends. | It read the data set twice, relation by relation, and wanted equal readings. | The leader describes each version in one reply. | `test_steady_appends_do_not_starve_a_backup` |
| A restored recipe lost its quota and time limit. | Its file lacked them. | It has them. | `test_a_restored_recipe_keeps_its_limits` |
| A backup in a folder `0=5` was refused. | The folder was taken for a partition column named like the position 0. | A position never names a folder. | `BackupFolderTest.theNameOfItsFolderIsNoColumn` |
| Backups of 0.1 stayed readable by all. | [Only new ones were closed](readable-folders.md). | A starting node closes those under `--backups` whose manifest has no checksum. | `BackupFolderTest.anOldBackupIsClosedAndANewOneStaysAsItsOperatorLeftIt` |
| An owner did not sync a block that was numbered 2³⁰ or higher, as half of a restore's are. | It was taken for a temporary run. | No committed part is a run. | `ColdReplicaTest.aBlockWithAHighNumberIsSyncedAsAnyOther` |

**Cost.** An old backup that its operator opens to everybody is closed again at each start. Opening it to a group lasts.
