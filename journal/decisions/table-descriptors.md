# A table says how it was derived

## The problem

The planner finds a derived table again by its name, and the name had become the only record of what the table was. An index was called
`kept:17(0,1,2)/0,1,2 by 0 hashed 0 after 40`. Four methods of `Index` took such a name apart again (`keyIn`, `columnsIn`, `owner`, `isIncrement`),
and six places tested for the prefix `kept:` to learn whether a table outlives its query. Runs, tables that are copied only when that pays, and indexes
that follow appends all need more facts about a table, and each would have been another clause in that grammar.

## Options

| option | outcome |
| --- | --- |
| Make the name a record, and key the catalogue by it | Not built. Relations and tables share one space of names throughout the planner, and the log keys entries by strings, so nearly every file of the planner would change for no further fact. |
| Put the facts in `CachedIndex` | Not built. A query's own indexes have no such entry, and the planner sees only `Table`. |
| Put a `Derivation` in `Seal`, and copy it to `Table` | Chosen. The name stays as a key that is only compared. |

`Derivation` has no stored schema. It names relations that the planner made up, which mean nothing to another build, and the first leader after an upgrade
already discards every cached and intermediate table. So it can gain cases without a migration. The stages' inputs travel to every node without it.

Identity, layout and statistics were already in `Table`, and the files in `TableParts`.

## The check that nothing changed

The risk was that the prefix and the role had drifted apart somewhere, as in a temporary table with a cached name. For one run of the tests of `compiler`,
`runtime` and `control`, `PlansAgreeTest`, the `Planned*Test` classes and the library, the code printed every seal whose prefix and role disagreed, every relation with a
slash in its name, and every missing relation for which the old and the new rule gave different answers. It printed one line, for a hand-written plan in a test.
The recorded plans in `compiler/src/test/resources` did not change.

## What is left

`StageBuilder.displayName` still trims a *relation's* generated name for people to read. No decision rests on the text that it cuts off.
