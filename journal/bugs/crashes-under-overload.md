# Crashes cost over a minute when memory or processors are short

**How it showed.** On real machines with half the memory and a crash every 40 s, recoveries [took up to 95 s](../decisions/deep-graph.md#still-open). The outside check
has seen heavy queries lose [over two minutes](../runs/verdicts-before-0.2.md#results-on-real-machines) among many faults, on [starved processors](../decisions/overload.md). In the simulator a run of
crashes gave a recovery of 175 s. One crash among three queries, at a tenth of the speed, cost them 105 to 149 s.

**Cause.** As [in an index build](crash-in-an-index-build.md), a stage stands still while lost partitions are restored, and again when they are handed
back. That takes as long as their state is large and the machines are slow. A further crash begins it again.

**Fix.** The two cases have entries of their own: [spilled state](crashes-with-spilled-state.md) and [starved processors](starved-processors.md). The queries do end, with exact answers.

**Test.** `DrillsTest` expects `RUN_OF_CRASHES_WITH_SPILLED_STATE` and `CRASH_ON_STARVED_PROCESSORS` to fail.
