# A crash repeated all of a long firing

**How it showed.** One fact's join with a hub, range of floats or aggregate over one group was done again in full after any epoch, on every
worker. So was a vector of slow facts. In the simulator one crash cost 92 to 113 s, and the loss had no bound.

**Cause.** Facts are stamped when their firing ends. Only a range of whole numbers, and the rows between two joins, could be set aside
before then.

**Fix.** A firing of several facts is given up after 4 s, and they fire one at a time. The firing of one fact leaves a mark every 2 s: its
generation, and the cursor of each operator (`FiringMarks`, `OperatorStack`). Marks are checkpointed and rewound like stamps, and a fact
that fires again begins at its last mark. That replaced the splitting of ranges. A vector that is given up wastes up to 4 s, and checkpoints
have a new field. The model of recovery has a firing with a mark, and fails if a rewind leaves the mark.
A join with a `min`, `max` or `count` store comes to the same keys again, though their values may have improved. So it is the last step of a
cursor, or else the cursor [holds those values](parked-rows.md).
At first a firing was not marked if that took over 4 KiB of symbols, since every checkpoint repeats its marks. Now a mark gives each symbol's number, and a stream
holds the text once.

**Test.** The drills `CRASH_IN_A_RANGE_OF_FLOATS`, `CRASH_IN_A_JOIN_WITH_A_HUB`, `CRASH_IN_A_JOIN_WITH_A_SET`, `CRASH_IN_A_JOIN_WITH_A_MINIMUM`,
`CRASH_IN_ONE_GROUPS_AGGREGATE` and `CRASH_IN_A_VECTOR_OF_SLOW_FACTS`. `RESUMED_FIRINGS`, `RESUMED_JOIN_WITH_IMPROVING_VALUES`, `LONG_JOIN_WITH_A_SET` and
`LONG_JOIN_WITH_A_MINIMUM` check the answers, and `StoreRecoveryTest` that a restored store has its keys in the same order.
`CRASH_IN_THE_RANGE_OF_A_LONG_SYMBOL` has a fact of 5,000 bytes. [A second attack](../runs/interrupted-firings.md) tried many more cursors.
