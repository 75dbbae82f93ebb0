# On a slow disk, partitions that took turns never finished

**How it showed.** With memory short and a partition that took over two seconds to read, a query recovered from "a message was lost" 34 times in 450 s, with no fault.

**Cause.** Once the backlogs were full no credit returned, so the partition in memory could not fire. Its turn still lasted three times as long as reading it had, and
the leader took that idleness for a lost message. The new epoch began again with the first partition, and those with the backlogs never had a turn.

**Fix.** While the backlogs are full, a turn ends as soon as it has merged its own and cannot fire. So the turns reach the partitions that hold the backlogs, in any epoch.
Beginning each epoch with the largest backlog was tried too. It was not needed, and made one seed of `RUN_OF_CRASHES_SHORT_OF_MEMORY` miss its limit.

**Test.** `SlowSpillsTest`.
