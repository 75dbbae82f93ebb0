# A restore forgot appends, and a refresh then deleted their rows

**Found by** two testers of 7143d708.

**How it showed.** A refresh skips a saved relation that was appended to. After a backup and a restore it replaced the relation, and exited 0. Likewise, a relation
that was refused because its input had been dropped and its data set had then grown could be read after a restore.

**Cause.** The only evidence of an append was that a relation's version exceeded that of its creation. A restore made the two equal. So did a change of snapshots,
and dropping the relation that had grown removed the evidence too.

**Fix.** The relation's origin becomes `SAVED_AND_LOADED`, and the data set records its `lastAppend`. A backup has a `RelationHistory` for each relation, with
its origin and the change for which it is refused, if any.

**Old records.** An earlier backup cannot say whether a saved relation grew, so a refresh skips each of them and prints the command that saves it again. That holds too
for what 0.2.0 has restored and not refreshed, which is known by a recipe without a request id. The first refresh after a restore runs afresh anyway, so this costs one command and no time.
In such a backup, a relation whose input was dropped is read with a note, even if it had been refused: refusing them all would lock away results that cannot be computed again.

**A fix that failed.** To spare that command, a refresh first ran the recipe on the restored inputs, and went on if that gave the stored rows. A tester found that this lost a row which the user had appended and the
program had also derived at the time. Such a backup has the same rows as one with no append, so no check of its rows can be safe. The fix was undone.

**What could still be done.** Whenever the new result lacks a stored row, the backup with that row appended and the backup without need opposite outcomes, so a refresh must skip. It could go on where the result keeps every stored row.
That was weighed and not built. The relation would stay in doubt, so every refresh would have to run afresh and compare all rows, where saving it again once ends the doubt. `test_a_save_that_only_grows_is_refreshed` is expected to fail.

**Tests.** `test_origins.py` and `test_histories.py`. On 7143d708, its seed 6 from the folder of format 4 loses the rows at step 12.
