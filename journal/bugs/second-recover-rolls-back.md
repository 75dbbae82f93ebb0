# A second `recover` took a data set back to a record from before the first

**Found by** a tester of `d16884d6`.

**How it showed.** A first recovery left one relation lost. Another data set then gained 40,000 rows and a tag. After a second `recover`, from the latest log, the workers started 45 seconds after the coordinators. That data set took the rows of the first, abandoned history, and lost its tag.

**Cause.** While anything is lost, the nodes keep the former cluster's records. The second recovery sought all of those again, since it may follow the first at once. But it counted only its own changes as later than they are.

**Fix.** A further recovery seeks the older records only for data sets that the earlier one had yet to find (`LostDecisions.soughtBefore`). Those have gained nothing since, because they refuse additions. A log of format 8 does not list what was found, so a data set that has gained anything counts as found.
An archive is likewise taken only for a query that ended at the time that it records. The tester's case now keeps its rows and its tag.

**Weighed and not built.** Comparing a record's versions with the data set's would reject a good record whenever the log's newest version belongs to a tag that a lost decision removed.

**What remains.** A relation that was dropped between the two recoveries, from a data set that was still sought, is listed again if the record is then adopted.
A tester also saw a second recovery adopt an outdated record from a node that had been stopped, and the newest one a second or two later. The end was right in both runs, but a query in between might read the older rows.

**Cost.** One more stored field.

**Test.** `DatasetSalvageTest.aSecondRecoveryTakesOlderRecordsOnlyForWhatTheFirstHadNotFound`, which failed without the fix.
