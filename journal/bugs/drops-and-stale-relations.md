# Dropping a relation hid that trees were out of date, or locked them

**How it showed.** Three cases, each on a cluster of three processes or in the test that described it.

- `box.edge` was copied to `tmp.t`, and that to `box.tree`. After an append to `edge`, a query of `tree` was refused, as it should be. After `drop tmp`
  it ran, with a note, on trees that lacked the new rows. So did a query of a backup that was restored under another name.
- Dropping the raw relation, to free the disks, made the trees unreadable until the raw rows were loaded again, although nothing contradicted them.
- Rows had been appended to a saved relation. The command that renews it deletes them, and the refusal offered it without a word.

**Cause.** A recipe named only what its query read. The path from the trees to the raw rows went with any step on it, and a missing input counted as a changed one.

**Options.**

| option | outcome |
| --- | --- |
| Record every ancestor | Not built. A chain of n saves would take n² entries. |
| Keep a tombstone and the recipe of each dropped relation | Not built. It is exact, but needs a collector of its own, and does nothing for backups. |
| Record the loaded ancestors in the save's own data set, and those that it reads by way of others | Chosen. They are ordinary inputs, so backups renumber them with no new code. |

An input that is missing now gives a note. It gives a refusal if its data set has been appended to since the save, because it may have grown before it was dropped.
The refusal also says when renewing would delete appended rows.

That first left a gap: a refusal became a note if the changed relation itself was dropped, or if a saved step was replaced and the steps after it were dropped.
Now a drop writes into each stale recipe that read the relation why it is stale (`Recipe.pastChanges`). That needs no tombstone, and goes into backups with the recipe.

**Test.** `StaleRelationsTest`.
