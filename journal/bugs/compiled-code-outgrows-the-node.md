# A node grew past `--memory`

**Found by** the fault run, in which nodes of 512 MiB reached 521 and 513. [A margin](../decisions/pool.md#what---memory-did-not-count) hid it.

**The trace.** Three nodes of 512 MiB went through a fault run with native memory tracking, and without the cache of classes. This is one of them, in MiB, soon after its start and at its peak.

| | first | 157 s later |
| --- | --- | --- |
| anonymous memory | 339 | 477 |
| heap | 110 | 127 |
| the engine's large blocks | 40 | 80 |
| socket buffers | 31 | 37 |
| **compiled code, with what describes it** | 34 | **70** |
| class metadata | 49 | 58 |
| thread stacks | 14 | 16 |
| the compiler's arenas | 4 | 8, with a peak of 34 |

**Cause.** Compiled code keeps growing, as new programs and faults take new paths. The JVM allows it 240 MiB, and describes it in about half as much again, outside that limit.
So the JVM took about 225 MiB where the plan had 164 and the margin 32. Socket buffers that were not in use usually hid the difference. We had suspected threads, which did not grow. The C library's arenas held about 14 MiB that the JVM did not know of.

**Fix.** Compiled code is limited to a thirty-second of `--memory`, from 64 to 128 MiB, and `MemoryPlan` counts it with its description. The margin is gone.
With a limit of 48 MiB, eight minutes of kills and pauses peaked at 447. We chose 64, since the traced node had 49 MiB of code and might otherwise keep compiling it again.

**Cost.** The engine of a node of 1G has 56 MiB less, and that of a node of 4G or more has 152 less. The JVM may have to compile cold code again, which was not timed.

**Test.** `MemoryPlanTest` adds up the limits, and `FaultRunTest` measures the processes.

## Small nodes

Below about 590M the limits still added up to more than `--memory`: 568 MiB at 512M. Such a node fitted only while some of its socket buffers were unused.

**Fix.** A small node gives up compiled code first, down to 48 MiB, and then socket buffers, down to 60 MiB. The traced nodes used 37. Only then does the engine shrink, to 32 MiB at 448M.
We did not make the engine's budget follow the buffers that are in use, because blocks that are already in memory would not leave in time.

**Cost.** At 448M the engine has 32 MiB where it had 60, and at 512M it keeps its 92. Up to 580M, a burst of connections meets the limit on buffers sooner.

**Test.** `MemoryPlanTest`, from 448M on.

**What is left.** The least heap, buffers, code and engine come to 448 MiB, so a node that is given less may take that much. The manual says so. Class metadata and the compiler's arenas are estimated, and have no limit.
