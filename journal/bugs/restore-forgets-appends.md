# A restore forgot appends, and a refresh then deleted their rows

**Found by** two testers of 7143d708.

**How it showed.** A refresh skips a saved relation that was appended to. After a backup and a restore it replaced the relation, and exited 0. Likewise, a relation
that was refused because its input had been dropped and its data set had then grown could be read after a restore.

**Cause.** The only evidence of an append was that a relation's version exceeded that of its creation. A restore made the two equal. So did a change of snapshots,
and dropping the relation that had grown removed the evidence too.

**Fix.** The relation's origin becomes `SAVED_AND_LOADED`, and the data set records its `lastAppend`. A backup has a `RelationHistory` for each relation, with
its origin and the change for which it is refused, if any.

**Old records.** An earlier backup cannot say whether a saved relation grew. Nor can what 0.2.0 has restored and not refreshed, which is known by a recipe without a request id. Our first fix skipped all such relations,
which refused valid work. A refresh now runs the recipe on the segments that were there at the restore, which compaction keeps apart (`ReproductionCheck`). If that gives the stored rows, nothing was appended, and the refresh goes on.
This costs one more run, once, and its answer is kept like any other. A relation that was already stale in the backup, or whose input has been replaced since, usually cannot be reproduced. It is still skipped, with the command that saves it again.
In such a backup, a relation whose input was dropped is read with a note, even if it had been refused: refusing them all would lock away results that cannot be computed again.

**Tests.** `test_origins.py` and `test_histories.py`. On 7143d708, its seed 6 from the folder of format 4 loses the rows at step 12.
