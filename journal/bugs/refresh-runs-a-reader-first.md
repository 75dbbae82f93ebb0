# A refresh ran a reader before its input

**Found by** an independent review of 7143d708.

**How it showed.** `p` was saved, then `q` from `p`, then `p` again. After an append, the refresh computed `q` from the old `p`, or skipped it.

**Cause.** Recipes ran in order of age. A recipe is younger than the versions that it read, but not than the relations that have those names now.

**Fix.** `Staleness.renewalOrder` sorts them by what they would read now, late inputs included.

**Test.** `test_a_step_that_was_saved_again_runs_before_its_reader` in Python's `test_refresh_inputs.py`.
