# A node ignored its control group's memory limit, and the niceness that it was given

**How it showed.** A tester of 4719ff91 ran a node in a control group of 600 MB, and it planned for the whole machine's page cache. Under `nice -n 10`, workers had a niceness of 5 and went before heartbeats.

**Cause.** The cache's size came from `/proc/meminfo`. The default `--memory` came from the JVM's figure, and nothing compared a given `--memory` with any limit. The workers' niceness was absolute.

**Fix.** `ControlGroup` takes the lowest limit among the process's group and those above it, since Slurm limits the job and runs tasks further down. The room for the cache is each limit less what its group holds apart from files.
Workers are five steps behind the process's first thread. Calling `nice(5)` would not do, since threads inherit their niceness and some are lowered more than once.

**A `--memory` above the limit** is refused. Lowering it in silence would change the coordinators' limits, which follow the smallest node, and a warning would leave the kernel to kill the node in the middle of a query.
Several nodes of one machine that together exceed the limit get only a warning, as few ever take their whole bound.

**Not shown.** The tests use folders that are laid out like the kernel's. No node was run under a real limit, so the gain in speed was not measured.

**Tests.** `ControlGroupTest` and `ProcessLimitsTest`.
