# Where each machine's time goes

Work that was tuned on eight nodes missed all three targets on 200 machines, and nothing in the product could say why. A profile had the workers' time by rule, and no line about any machine.
The first table of phases came from outside scripts, which sampled `/proc` on every machine once a second. They could not tell what a node was waiting for.

## The choice: record always, and send only when asked

| option | what travels | why not |
| --- | --- | --- |
| Totals in waves, stored with the stage | about 20 more numbers for each node, in every wave that gathers usage, and the same for each stage in the catalogue | Planning, the last copies and loads have no waves. Totals cannot give the shares until 90% had finished, or a drawing. |
| Each node reports a phase when it ends | one message for each node and phase, to the leader | Every query pays, the leader most, and few are ever profiled. |
| **Each node keeps a history, and is asked about intervals** | nothing, until a client asks | A node that is lost or restarted takes its record with it. |

Only the third was built. The first two were rejected by counting.

A node's `TimeMeter` has running totals, and its `TimeHistory` keeps a reading of 220 bytes every 0.2 to 1 s. The leader only says when each phase began, as an age, so no clocks need agree.
The node that the client asked sends that down the branches of the control tree (`TimeSurvey`). Among 1,000 simulated nodes it hears from at most 34 peers, and the leader gets one frame. An answer is
under 3 KB, however many stages there were. Waves are unchanged, and the catalogue gains one number for each stage: how long it sealed.

## What counts as what

Processor time comes from the clocks of the threads, by their names. Workers only declare why they are idle, and only when the cause changes.

- **Stolen** is the larger of two measures. One is the time that the node left unused although its processors were not idle. That finds a host's other tenants, and other processes. The other is
  the time in which computing threads had work and did not run. That finds a process that is stopped or throttled, whose processors the system shows as idle.
- **Finished** is the moment up to which a node's work most exceeds a tenth of a processor. The outside scripts took 97% of the node's computing. By that rule, a node that works for one
  second and answers waves for thirty would finish near the end.
- **A straggler** waited less than the others, lost more time, or finished later. The last alone would name nobody in an exchange, where all finish together.

## Against the system's counters

Four nodes of one thread were each pinned to a core of a busy machine, and ran shortest paths on a deep forest of 40 million rows. A script read `/proc/stat` and each thread's `stat` five times a second.
These are single runs. Each cell has the profile's percentage of the whole query, and then the system's.

| the fourth node | computing | sending | disk | upkeep | stolen | waiting | named as slower |
| --- | --- | --- | --- | --- | --- | --- | --- |
| left alone | 31, 28 | 13, 13 | 4, 4 | 14, 18 | 16, 15 | 23, 22 | nobody |
| beside two busy loops | 29, 27 | 13, 13 | 3, 4 | 9, 11 | 45, 45 | 0, 0 | that node alone |
| stopped for 60 ms in every 90 | 4, 3 | 2, 2 | 1, 1 | 10, 12 | 56, 41 | 27, 42 | that node alone |

Over all four nodes in four such queries, no other share differed by more than 4 points. The stopped node differs by design, since the system counts its stopped time as idle. Its true loss was 67%:
the profile misses the stops in which the node had no work.

## What it costs

A reading took about 1 ms of processor time on a virtual machine with 32 cores. Two thirds of that was `/proc`, and the rest the clocks of 60 threads. That is 0.5% of one core in a stage's first seconds,
and 0.1% after half a minute or when idle.

Two nodes of two threads ran shortest paths on 20 million rows, twelve times with each build, alternately. The machine's load average was 40, and readings were then twice as dense as now.

| | seconds: median, least, most | the workers' processor seconds | the control threads' |
| --- | --- | --- | --- |
| without recording | 1.97, 1.76, 2.43 | 2.88 | 0.30 |
| with it | 1.99, 1.78, 2.32 | 2.94 | 0.34 |

The medians differ by 1.2%, which is well within the spread of the runs.

## Wrong guesses

- A reading was expected to take 0.1 ms, and was taken ten times a second. That would have been 1% of a node with one thread, so the gap was doubled, and only the node's own processors are parsed.
- The first rule for stragglers looked only at waiting. It missed a node that was stopped for two thirds of the time, because the cluster found that node sick and moved its partitions. Such a node is now named, with that remark.
- Stolen time was at first limited to what the node left unused. With processors to spare, the JVM's compiler runs beside the worker and seems to use that time, so it hid part of a stopped node's loss.
- Lost parts are rebuilt during a stage and listed before it, so the stage's first seconds were shown as planning. Stages are now taken in the order of their starts.

## Not done

The table is not stored, so it does not outlive a restart of the cluster. Work that runs side by side is not told apart. It has not been run on more than four real nodes.
