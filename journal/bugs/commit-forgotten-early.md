# A commit that had succeeded was said to have failed

Found by the tester of the cluster under faults.

**How it showed.** A commit's reply was lost, and its client repeated it 16 minutes later. It got a final 404, "start it again", though the rows were saved.
An append that obeyed stored them twice. Queries stayed right, since they see sets.

**Cause.** A commit has no receipt: the committed `LoadEntry` stands for one. `LoadManager` forgot that after 15 idle minutes, like an open load, though outcomes are promised for 30.
The command and Python also drew their own ids, so the cluster could not tell that a still later repeat was too old to judge.

**Fix.** A committed load is kept for 30 minutes. Both clients commit with an id that the cluster dates, so a later repeat gets a 503. The 404, which an id of the client's own
can still get, says that the load may have been committed. Each load costs one more request and entry in the log.

**Tests.** `LateCopiesTest.aCommitThatSucceededSaysSoForAsLongAsItsIdIsGood`, `LoaderTest.aCommitHasAnIdThatTheClusterDated`, and Python's `test_what_destroys_data_has_an_id_that_the_cluster_dated`.

**Since then.** Dated ids have gone. A commit of a load that the cluster has forgotten now [gets a 503](../decisions/versions.md), whatever its id.
