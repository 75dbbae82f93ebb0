# Vectors that were given up made a query 96 seconds late

**How it showed.** Seed 3 of the drill `CRASH_AFTER_HANDOVER` ended 96 s later than on a twin without faults. One node of five is down for 120 s, and is killed
again when it is back. The delay was first put down to that absence.

**Cause.** The same seed with no fault at all was 50 s later than its twin: five runs without faults took 344 to 394 s. Since [long firings are bounded](long-firing-redone.md),
a vector that fires for 4 s is given up. But one cheap fact, such as a leaf, brought vectors back at once. The run gave up 55, which was a fifth of its work, on whichever
workers chance picked. That made the absence dearer too.

**Fix.** After any overdue firing, the facts of 16 vectors fire one at a time. That is about 16,000 cheap firings at worst, after one that took seconds.
The two crashes and the absence now cost 35 to 60 s in eight seeds. Most of that is the work of the missing machine: the busiest survivor has three partitions in place of two.

**Test.** The drill `UNEVEN_FACTS`, which joined each edge 1.2 to 1.35 times and now does so once. `CRASH_AFTER_HANDOVER` passes with seed 3, unchanged.
