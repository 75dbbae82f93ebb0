# A load on each node left out a node that joined meanwhile

**How it showed.** Found by an independent review of 7143d708. A new cluster's first `load --on-each-node` waited for the last of four expected nodes, and exited 0 without that node's files.

**Cause.** The client listed the nodes once, before the request that waits for the cluster to form.

**Fix.** It lists them again once the load has begun, and starts again if there is a new one. It lists them a third time before the commit, and starts again if a new node has files.
Waiting for `ready` first was the obvious fix, but would miss a node that joins later. Starting again for every late node would let the adding of an empty machine fail a load.

A node that is down still refuses the load, since its files would be missing. The message now says to [drain it](dead-node-is-never-retired.md) if it is gone for good.

**Cost.** Two more requests for the cluster's status. A node that has no files now answers 404 for its share, where it answered 400.

**Test.** `EachNodeLoadTest.aNodeThatJoinsBeforeTheCommitHasItsFilesRead` and `aNodeWithNoFilesFailsOnlyALoadThatHadNotBegunWithoutIt`.
