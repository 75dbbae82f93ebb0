# A sick node that could not be spared called itself ready

**Found by** a tester of `7143d708`.

**How it showed.** With two of five disks hung, one of the two nodes answered 200 at `/api/v1/readiness`, so clients left long work there.

**Cause.** The route asked whether the node had given up its partitions, and not whether it was sick.

**Fix.** It now asks the latter, and answers with the kind `sick`. That change alone would have failed long requests of a client that can reach only that node, as already happened with a node that had been spared.
So the Java client takes this answer as a sign of life: it asks another node as well, and keeps waiting. It costs nothing.

**Tests.** `MonitoringTest.aSickNodeThatCannotBeSparedIsNotReady` and `HedgedCallTest.waitsForASickNodeIfThereIsNoOther`.
