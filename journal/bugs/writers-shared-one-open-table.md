# A complete answer was deleted with no fault

**Found by** a run of CI on `abf34d95`, which ended at its time limit, and independently by a tester of that commit. No release had the bug.

**How it showed.** The log did not say which test was still running. `LibraryOnClusterTest` had left its cluster's folder behind, and its last line was that query 105 was complete.
We started a copy of that cluster. Its status said that part of that answer was on no node, and `accrete fetch` [waited for ever](reads-refused-for-ever.md).

**Cause.** The coordinators' log showed it. Nodes keep a file that no entry lists only while its table is open. `OpenAnswerTable` had one fixed key, from the time when only small answers used it.
Archives of answers and the records of data sets had since gained writers of their own. One writer's opening or closing so closed another's table.
The answer's file was synced on two hosts, a merge's record closed its table, and the nodes deleted the file before the entry that listed it reached them. Archives and records could be lost in the same way.

**Fix.** The key is the table's id. It costs nothing. Every other entry with a fixed key has one writer.

**Wrong guesses.** We suspected a deadlock in the initialisation of classes, a lost wake-up in the planning pool and the cache of results. Looping the test on starved cores, with and without pauses, showed nothing in two whole runs and three half ones.
Nor did our 920 small queries beside appends lose an answer on the old build. The window is one commit long: a node that hears of the closing first refuses the file, and the query then falls back on stages, in silence.

**Why no test saw it.** No simulation ran small queries beside merges, and the fall-back hid the common case.

**On real processes.** The tester slowed the log's syncs to 1.1 s, and lost 76 of 155 answers. With the fix, the same script read all 155.

**Tests.** `SmallQueriesTest.anAnswersTableStaysOpenWhileAMergeIsRecorded` and the drill `SMALL_ANSWERS_BESIDE_MERGES` both failed without the fix. In the drill, 68 of 90 queries fell back on stages.
The simulator's checker `DeadPartsStayDead` looks for the whole kind, though no seed that we tried reached the narrow window. Every test now has a time limit.
