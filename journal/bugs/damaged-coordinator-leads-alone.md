# A damaged coordinator elected itself

Found by an independent review of `7143d708`.

**How it showed.** One of three coordinators, whose `--coordinators` named only itself, returned with `last-seen` and `raft-meta.conf` zeroed. It elected itself, and listed the data sets without an acknowledged one.
The other two then saw a second history, and refused every client.

**Cause.** `RaftConsensus.open` took "I remember no other coordinator" for "there is no other", and gave Ratis a group of one. That guess existed so that a real lone coordinator would survive damage to that file.

**Fix.** Ratis is never given a group: only a log says who the coordinators are. The list is kept in a second file, which is what now saves a lone coordinator. A log that has lost both files stays untouched and out of use until
something shows that another coordinator exists, such as a call from one. It is then set aside and fetched again. The same holds for a log that has lost entries and names only one coordinator, whatever `--coordinators` says.

**A fix that would not do.** Believing a `last-seen` that names only this node. It lists the coordinators that have joined, so it can name one of three.

**Cost.** One more small file is synced when a snapshot follows a change of leader or coordinators. A lone coordinator that loses both files needs `recover`, and loses no data by it.

**Test.** `LogRecoveryTest.aCoordinatorThatHasLostItsListDoesNotLeadAlone`.
