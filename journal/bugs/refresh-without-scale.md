# A refresh took a dropped `scale` for empty

**Found by** a tester of 5ef20a8a.

**How it showed.** A program read `scale` only through `snapshots_of`. Once that was dropped, a refresh replaced its three saved rows with none, and exited with 0.

**Cause.** Such an input is empty for data without a record, and the refresh noticed only inputs that are looked up by name.

**Fix.** `RecipeRun` skips a recipe that finds no snapshots, if a `scale` that it was made from has gone.

**Test.** `test_a_refresh_takes_no_dropped_scale_for_empty`.
