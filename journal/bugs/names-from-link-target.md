# With `--on-nodes`, a file's name came from a link's target

**How it showed.** `halo_099.txt` was a link to `halo_000.txt`. `@name[0]` was 99 in a plain load, and 0 on the nodes.

**Cause.** The nodes read the real paths that their check had returned. `@joined_row` and the format came from those too.

**Fix.** Readers keep the names that were given, and the check happens when a file is opened. Nodes also compare their files'
names.

**Test.** `LoadTaskPlannerTest.aLinkGivesItsOwnName`.
