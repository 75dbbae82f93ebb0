# Attacking resumed firings

Marks, cursors, verified spills and the checkpoints of components were tested by their authors' drills alone, which mark a firing every two
seconds and so try few cursors. A second attack found no wrong answer.

`InterruptedQueriesTest` marks every firing after nearly every step, with vectors of 2 to 7 rows. Each stage meets up to twelve faults: a new epoch,
a handover, a crash, two crashes with checkpoints that have lost their ends, or a flipped bit in a spill. Its programs join with sets and with
`min`, `max` and `count` values that improve meanwhile, and have sums, means, symbols, ranges of floats, exchanges and components. Their answers are compared with a run
that marks nothing. The build runs 12 seeds of each; `-Daccrete.seeds=N` runs more, and 150 passed. Each program fails within four seeds if a rewind is made to leave the marks.

Reading found one hazard that no plan reaches. A firing is named by its row's values, so the marks of a parked row serve for a later copy of it. If
that row then joined with a store, the copy would miss facts that came in between, and after a crash no other firing need find them. The planner joins two growing
relations only before the first exchange. `FragmentedPlan` now refuses any other plan, so that a change to the planner cannot make it a wrong answer.
