# `cluster drain` called a node drained that was not

**How it showed.** Found by reading, by the tester of the operator's tools. For a node whose folder conflicts with the log, `cluster drain` only gives up what the node has seen.
The command still said "is drained". The node held nothing and could be stopped, but it gets partitions again if it returns on a folder that fits.

**Cause.** The command never looked at the node's `draining`.

**Fix.** Unless the status lists the node as draining, the command says that the cluster goes on without it. It waits as before.
By reading, it goes on waiting if the node joins meanwhile, as it does if the drain is undone. A second `cluster drain` then drains the node.

**Test.** `CoordinatorsTest.norDoCoordinatorsOnOldFolders`.
