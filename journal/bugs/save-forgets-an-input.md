# A save forgot an input that it had made stale

**Found by** a tester of d16884d6. 0.2.0 does the same.

**How it showed.** `good` was saved from `halo`, and `halo` was then replaced by its rows that are in `good`. After `good` had been saved again by other rules, `halo` stayed current, and `refresh` found nothing to do.

**Cause.** Such an input gives way to its own inputs in the recipe, so that a save does not make itself stale. Nothing looked at it afterwards.

**Fix.** `SupersededInputs` makes the save stale once that input has changed, unless it was made again from the save's own rows. Counting that change too would make each of the two stale in turn, and the first refresh would leave both unreadable.
Where a step between them has gone, the input is taken to come from those rows.
Our first version followed the steps by their versions. A tester of it restored two data sets in turn, which left both stale for good, so they are now followed by name.

**Cost.** The save is then refused like any stale relation, and its queries must be repeated by hand.

**Tests.** `StaleRelationsTest.itStillFollowsAnInputThatItMadeStale`, the one after it, and `test_the_order_of_restores_makes_no_save_stale`.
