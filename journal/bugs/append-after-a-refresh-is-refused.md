# A relation that had lost rows in a refresh took no appends

**Found by** the project, which documented it as a limit of 0.2.0.

**How it showed.** `load --append` to a saved relation was refused, depending on how its last refresh had been planned.

**Cause.** A relation is its segments less its tombstones. A tombstone would have cancelled an appended row like its own.

**Fix.** The load's commit waits while `RewriteManager` applies the tombstones, as it does after a repartitioning.

**A wrong guess.** The first test refreshed a relation of 91 rows, and passed on 0.2.0 too.

**Cost.** That append rewrites the relation. Like any rewrite it waits for repair and needs room on the disks, and the load says so if it cannot begin.

**Test.** `test_a_row_that_a_refresh_took_out_can_be_appended` in Python's `test_refresh.py`.
