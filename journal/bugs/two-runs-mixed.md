# Two runs in one folder were loaded as one

**How it showed.** With `run_1` and `run_2` in the folder, some snapshots came from each.

**Cause.** Any folder that ends in a number was taken for a snapshot's, and only numbered chunks were compared.

**Fix.** A file must have its folder's number, a series must lie in one place, and no file may have a twin.

**Test.** `SimulationTest.twoRunsAreNeverMixed`.
