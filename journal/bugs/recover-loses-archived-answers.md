# `recover` lost answers that were archived after the log's end

**Found by** a tester of `abf34d95`. It is a relative of [the lost merge](lone-log-has-one-copy.md).

**How it showed.** 200 small queries were complete when a log ended. The cluster went on, and archived them. After `recover` from that log, 193 of their answers could never be read.

**Cause.** Archiving moves small answers to a new file, and frees the old ones. The recovered log named the old files, and the nodes deleted the archive as unknown.

**Fix.** Archives have ordinals of their own, as data sets' records do, and a header that locates their entries. A recovered cluster reads those that its log lacks, and moves a query into one if its first file is lost (`ArchiveSalvage`).
Queries that ended after the log did are not taken, and those dropped since the recovery stay dropped.

**Cost.** 64 more block numbers are reserved. While a small answer lacks its file after a recovery, as one does that was dropped after the log's end, no file of the former cluster is deleted. The status names the queries to drop.

**Test.** `ArchiveTest.aClusterThatIsRecoveredFromBeforeTheArchivesFindsItsAnswersInThem`.
