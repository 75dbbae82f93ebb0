# Coordinators that all had new addresses waited, with no way forward

**How it showed.** Every node was started at a new address, on its own folder. No leader was elected, and the nodes advised starting the old coordinators on empty disks. Nothing was deleted.

**Cause.** A coordinator's address is its identity in the log. A folder at another address cannot vote in its place, since it might be a copy, and the first might still be running.

**Fix.** The wait is right, so it stays. The nodes now say that the addresses may have changed, and the guide has [a procedure](../../docs/operations/repair.md#new-addresses): keep the old names, or move the coordinators one at a time. Five processes were moved in that way, both workers at once, and kept their data.

Since then [`accrete move`](../decisions/moves.md) moves them all at once.

**Test.** `ReconfigurationTest.coordinatorsAtNewAddressesSayWhatToDo`.
