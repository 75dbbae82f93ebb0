# An append could leave a relation with only some snapshots

**Found by** two testers of 7143d708.

**How it showed.** If `member` was dropped during an append, it came back with only the new snapshots, and `lineage` gave 6 ancestors of 108. A field that began in an
append was stored though one of the appended snapshots lacked it. Two appends at once could do the same.

**Cause.** The reader chose the load's relations from a listing that it had taken beforehand, and the leader stored whatever came. `FieldCoverage` examined only
fields that were stored already.

**Fix.** `SnapshotCoverage` chooses again in the commit. It leaves out a relation that the other snapshots lack, as a later append would have, and refuses a load
that lacks a relation which they now have. `FieldCoverage` examines every field that is to be stored. Refusing an append after any drop was simpler, but would
have wasted a long load for the drop of an unrelated relation.

**Tests.** `test_origins.py`.
