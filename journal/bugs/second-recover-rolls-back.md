# A second `recover` took a data set back to a record from before the first

**Found by** a tester of `d16884d6`.

**How it showed.** A first recovery left one relation lost. Another data set then gained 40,000 rows and a tag. After a second `recover`, from the latest log, the workers started 45 seconds after the coordinators. That data set took the rows of the first, abandoned history, and lost its tag.

**Cause.** While anything is lost, the nodes keep the former cluster's records. The second recovery sought all of those again, since it may follow the first at once. But it counted only its own changes as later than they are.

**Fix.** A further recovery seeks the older records only for data sets that the earlier one had yet to find (`LostDecisions.soughtBefore`). Those have gained nothing since, because they refuse additions. A log of format 8 does not list what was found, so a data set that has gained anything counts as found.
An archive is likewise taken only for a query that ended at the time that it records. The tester's case now keeps its rows and its tag.

**Cost.** One more stored field.

**Test.** `DatasetSalvageTest.aSecondRecoveryTakesOlderRecordsOnlyForWhatTheFirstHadNotFound`, which failed without the fix.

## What that fix left

| how it showed | cause | fix |
| --- | --- | --- |
| A relation or tag that was dropped between the two recoveries was listed again. | Only versions after the *latest* recovery counted as later than a record. | So does any version above the record's own. |
| A tester saw an outdated record adopted, from a node that had been stopped, and the newest a second or two later. | Adoption followed the first report that had a record. | It waits until every member has reported and every record has been read, for at most 15 seconds after the last was found. Clients wait too. |
| By reading: a record from between the recoveries hid the one that had the lost rows. | A data set that was still sought wrote a record when another relation was rewritten, and only the latest record was kept. | Such a data set writes none, and keeps its replaced tables meanwhile. Every record that is found stays a candidate. |

**A wrong guess.** We had rejected comparing versions, in case the log's newest belonged to a tag that a lost decision removed. But removing a tag gives the data set a new version too.

**Weighed and not built.** Refusing every read of a data set that is still sought would need no timer. It would also keep the owner from backing up what has survived.

**Cost.** If a member never returns, a record is adopted 15 seconds later than before. A data set with a lost relation holds the disk of its replaced tables until that relation is found, dropped or replaced.

**A limit.** If every holder of the newest record starts later than that, or is a node that the log never knew, an older record can still be adopted first. It is never older than the log.

**Test.** `OutdatedSalvageTest`. The test of each row failed without its fix. The tester's case was not played again on real processes.
