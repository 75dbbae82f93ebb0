# An input that grew and was dropped during a save counted as only dropped

**Found by** a tester of `5ef20a8a`, by reading.

**How it showed.** A relation was appended to and then dropped while a save or a refresh was reading it. The result lacked the appended rows, yet could be read beside its data set, with only the note for a dropped input.

**Cause.** A drop records staleness in the recipes that exist, and a later append is found by comparing versions with the recipe's. Running work has no recipe yet, and its version comes after both changes.

**Fix.** A drop marks the running saves and refreshes that read an older version of the relation. Their commit turns the mark into a past change of the recipe (`OutrunReads`).

**Not chosen.** Comparing the data set's last append with the version that was read would also refuse a save whose data set had grown before it began.

**Tests.** `StaleRelationsTest.anInputThatGrowsAndIsDroppedWhileASaveRunsHasChanged` and `RefreshTest.soItDoesIfTheInputIsThenDropped`.
