# A crash repeated all of a long firing

**How it showed.** One fact's join with a hub, range of floats or aggregate over one group was done again in full after any epoch, on every
worker. So was a vector of slow facts. In the simulator one crash cost 92 to 113 s, and the loss had no bound.

**Cause.** Facts are stamped when their firing ends. Only a range of whole numbers, and the rows between two joins, could be set aside
before then.

**Fix.** A firing of several facts is given up after 4 s, and they fire one at a time. The firing of one fact leaves a mark every 2 s: its
generation, and the cursor of each operator (`FiringMarks`, `OperatorStack`). Marks are checkpointed and rewound like stamps, and a fact
that fires again begins at its last mark. That replaced the splitting of ranges. A vector that is given up wastes up to 4 s, and checkpoints
have a new field. In the model of recovery a mark is a stamp on one more fact, so the model was not changed. **Still open:** a join with values that improve would not come to the same rows again, so it has no cursor.
One fact's join with one key of a `min`, `max` or `count` relation of its own recursion is still done again. Nor is a firing
marked whose fact has over 4 KiB of symbols.

**Test.** The drills `CRASH_IN_A_RANGE_OF_FLOATS`, `CRASH_IN_A_JOIN_WITH_A_HUB`, `CRASH_IN_A_JOIN_WITH_A_SET`, `CRASH_IN_ONE_GROUPS_AGGREGATE` and
`CRASH_IN_A_VECTOR_OF_SLOW_FACTS`. `RESUMED_FIRINGS`, `LONG_JOIN_WITH_A_SET` and `LONG_JOIN_WITH_A_MINIMUM` check the answers. `CRASH_IN_A_JOIN_WITH_A_MINIMUM` is
expected to fail.
