# Half a minute after any epoch, no lost checkpoint was looked for

**How it showed.** In a wide seed, a partition's owner was killed as a stage of 90 s sealed, and its next owner a few seconds later. Both came back
with their disks, yet the stage began again, and the query lost 86 s.

**Cause.** `SavedHistory` sampled what the waves said was checkpointed. In a new epoch they say nothing until every partition has been saved again. Half a minute
later those samples made an empty partition look no worse than expected, so there was no `CheckpointSearch`.

**Fix.** It samples the most that any wave has said. Rewinds still lower that. It costs nothing.

**Test.** `SavedHistoryTest`. Three wide seeds had failed, and were then drawn afresh when the fault-free twin was given the same small nodes as the cluster.
They were replayed with their first script against such a twin. Seeds 49 and 62 passed: the old twin had been unfair. Seed 39 was this bug, and passes now.
