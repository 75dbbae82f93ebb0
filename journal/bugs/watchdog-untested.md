# The watchdog had never met a real stuck thread

**How it showed.** Its tests gave it a fake clock, and called it themselves. Reading it found two faults.

**Cause.** An `OutOfMemoryError` during one look would have cancelled its timer for good, on a node that went on running. A look that came
30 seconds late would have ended the process without telling the worker.

**Fix.** A look that finds the heap full is skipped, and the agent is always told first. There is no cost.

**Test.** `StuckThreadWatchdogTest` now also runs a thread that spins and one that waits under the real scheduler, timer and processor time, 200 times as fast.
With the first fix taken out, `aFullHeapDoesNotStopTheWatchdog` fails. The second had no test, and now has `anAgentIsToldFirstEvenByALookThatComesLate`, which fails without it.
The test of a real thread that spins fails if the scheduler gives the watchdog no processor time.
