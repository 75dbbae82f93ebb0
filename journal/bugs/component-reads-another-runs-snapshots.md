# A library program in a component took another run's snapshots

**Found by** a tester of `5ef20a8a`, on real processes.

**How it showed.** A program included `lineage` twice, once inside a component, to compare two runs. The run with a gap had 78 of its 94 ancestors, and the answer was called complete.

**Cause.** A component renames its relations, but not the name inside `snapshots_of="member"`. That still meant the outer `member`. A name that meant nothing gave an empty input, with no error.

**Fix.** The name is renamed like any other, and must be declared. No other option names a relation of the program. It costs nothing.

**Tests.** `ComponentInputsTest`, and `refused/declarations.dl`.
