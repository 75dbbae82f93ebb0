# On a slow disk, partitions that took turns never finished

**How it showed.** With memory short and a partition that took over two seconds to read, a query recovered from "a message was lost" 34 times in 450 s, with no fault.

**Cause.** Once the backlogs were full no credit returned, so the partition in memory could not fire. Its turn still lasted three times as long as reading it had, and
the leader took that idleness for a lost message. The new epoch began again with the first partition, and those with the backlogs never had a turn.

**Fix.** While the backlogs are full, a turn ends as soon as it has merged its own and cannot fire. A new epoch begins with the largest backlog. It costs nothing.

**Test.** `SlowSpillsTest`.
