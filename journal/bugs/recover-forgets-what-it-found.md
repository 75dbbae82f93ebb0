# A recovered cluster took an outage for a lost decision

**Found by** testers of `abf34d95`, as leads from reading. Tests of the leader then showed three of the four. All need a recovered cluster that still lacks some data.

| how it showed | cause | fix |
| --- | --- | --- |
| A data set that had been whole since `recover` took other rows when its holders were briefly away. | Any unavailable table counted as freed by a lost decision, so an unused record was adopted. | Only a table that has never been found counts. |
| A load's commit got a 503 just after an election. | Only the leader's memory held the tables that had been found. | `LostDecisions` lists them. A restart of the whole cluster needs that for the first fix too. |
| A query that was running at the log's end ran again, and its outcome was then replaced by the former cluster's. Had that run been in stages, the answer would have named tables that are gone. | An archive was adopted with every query of it that had an outcome. | Only queries whose files are still sought are taken. |

The fourth lead was that the search ends before a node that was added later reports. It ends only when every relation and small answer has its files, and no record is needed then.
`DatasetSalvageTest.aDataSetTakesNoRowsUntilItsRecordsHolderHasReturned` and `ArchiveTest` have records that are first reported 20 seconds after every known node.

**Cost.** `LostDecisions` has a new field, which takes a few bytes for each table while the search lasts. Data that was found and is then destroyed is no longer replaced by a later record.

**Test.** In `DatasetSalvageTest`, `anOutageDoesNotBringForwardADataSetThatWasFoundWhole` and `aNewLeaderNeedNotFindADataSetAgain`, and `ArchiveTest.aClusterThatIsRecoveredFromBeforeTheArchivesFindsItsAnswersInThem`. Each failed without the fix.
