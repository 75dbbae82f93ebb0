# Dropping a relation hid that trees were out of date

**How it showed.** `box.edge` was copied to `tmp.t`, and that to `box.tree`. After an append to `edge`, a query of `tree` was refused, as it should be. After
`drop tmp` it ran, with a note, on trees that lacked the new rows. So did a query of a backup that was restored under another name.

**Cause.** A recipe named only what its query read, so the path from the trees to the raw rows went with any step on it.

| option | outcome |
| --- | --- |
| Record every ancestor | Not built. A chain of n saves would take n² entries. |
| Keep a tombstone and the recipe of each dropped relation | Not built. It needs a collector of its own, and does nothing for backups. |
| Record the relations of the save's own data set that it reads by way of others | Chosen. They are ordinary inputs, so backups renumber them with no new code. |

**Beside it.** The command that renews a saved relation deletes any rows that were appended to it, and the refusal offered it without a word. Now it says so.

**Test.** `StaleRelationsTest`.
