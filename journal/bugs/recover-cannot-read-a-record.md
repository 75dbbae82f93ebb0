# A recovered cluster could read only the records on its leader's disk

**Found by** a tester of `d16884d6`.

**How it showed.** Five nodes were recovered from a log that ended before a merge. With every node up, the data set was called lost, although three nodes had its record and its merged files. Archives were read in the same way.

**Cause.** A record that the log lacks is a dead file, which nodes keep after a recovery. But every download of a dead part was cancelled, and its search asked only the holders in the old log's placement.
The tests of [that mechanism](lone-log-has-one-copy.md) had at most three nodes, so the leader always had a copy, or they played the reading themselves.

**Fix.** `ManifestView` now says which dead files are kept. Their downloads go on, and ask every node if the usual holders lack them. It costs nothing outside a recovery. The tester's case now gives all its rows.

**Test.** `RepairTest.aDeadFileThatIsKeptCanBeReadFromAnyNode`, which failed without the fix.
