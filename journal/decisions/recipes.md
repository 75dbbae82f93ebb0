# A saved relation records how it was made

## The problem

Trees were saved into `box`, and snapshots were appended. `progenitors` then gave the answer for the old snapshots, with exit code 0. The catalogue knew nothing of where a saved relation had come from.

## The choice

Each save leaves a `Recipe`: the linked program, its options and facts, and the version of each relation that it read. Nothing is marked when an input changes. `Staleness` compares
versions when it is asked, so no append, drop or restore can forget to mark something. Inputs are always older than their recipe, so one pass in order of version judges every chain, with no recursion.

These were weighed on paper. Only the chosen one of each was built.

| question | not chosen | chosen |
| --- | --- | --- |
| Where is the recipe kept? | In the data set's entry, which is logged whole at each append. A program and its facts may take 8 MiB. | In an entry of its own, which all outputs of one save share. |
| Which inputs does it list? | The transitive closure, which takes quadratic room for a chain. Or every declared input, so that including a schema would tie a result to everything. | The direct inputs on which an output depends, and [a few of their ancestors](../bugs/drops-and-stale-relations.md). |
| How is "only gained rows" told from "replaced"? | By the list of tables, which compaction will change. | A relation has two versions: that of its creation, and that of its last change. |
| What if a query replaces what it reads? | Its result would be stale at once. | Such an input gives way to its own inputs (`RecipeInputs`). |
| How does a user renew a relation? | A command that runs the recipe. That is `refresh`, which comes later. | The refusal spells out the `query` commands, inputs first. A test runs them in a shell. |
| How does a backup keep it? | In the manifest, which is read into a sixteenth of the heap, and which clients pass through. Or as a new field of the restore's requests, which an existing HTTP client would leave out in silence. | As a file of its own, restored by one more task. Every client runs all tasks. |

A restore gives out new versions, in the order of the old ones. Versions of other data sets are kept only in the same cluster, since elsewhere the numbers could coincide.

A restore under a new name renames the data set in a query's options. It cannot do so in a program's text, or in steps that were saved elsewhere, and running those would read the old data set.
There the refusal says what to do in words, and offers no command.

## Relations of earlier releases

They have no recipe, and trees are the very case that matters. When a simulation's snapshots are appended, `UnrecordedSaves` marks as stale each older relation that a query seems to have made.
The evidence is its table, which has a key or a route only if a stage wrote it. A clustered load looks the same, and is marked too. At first other appends marked only what was certain, since a clustered neighbour is as likely there as a saved one,
and a marked load had to be loaded again. That left saved relations stale in silence. Now every append marks them, as does a load after a drop, and a wrong guess costs one command: an append of no rows confirms a relation.
What the earlier release read from another data set, or put into a backup, left no trace, so no design can follow it. A save that was running during the upgrade gets its inputs from the tables that it was reading.

One wrong guess was to ask for the table's derivation. On a folder of the old release that found `halo`, by its route, but missed two small outputs that had been gathered into one part: those tables have no derivation.
Another was to pass over empty tables. The trees of a run's first snapshots are empty, and went on giving empty answers after an append.

An old backup does not say which relations were saved, so their readers only [get a note](../bugs/old-saves-stale-in-silence.md).

**Tests.** `StaleRelationsTest`, `UnrecordedSavesTest` and Python's `test_saved_relations.py`.
