# `lost_seconds` left out handovers, unsaved work and long outages

**How it showed.** Against a twin without faults, a crash that cost 9 s was reported as 2, one of 95 s as 1, and one of 83 s in components as 19.
On real processes a delay of 16 s was reported as 0.7. An outage of any length counted for 30 s at most.

**Cause.** A recovery ended once the workers had fired as many facts as the rewind made pending. Nobody knows the facts that a lost node fired and had not saved, and an idle
survivor has none. Nothing after the redoing was counted: new backups' checkpoints, the returned node's idle time, and the rewind of the handover.
After an outage only wall clocks know its length, and [one wrong clock had expired receipts](../decisions/control-plane.md).

**Fix.** Every worker also times how much running a rewind undid (`StandingTotal`), and the first firing after a takeover counts as redone. Until the placement is even again, the
fault is also charged with further epochs, with the time that busy workers spend on new backups, and with what an even placement on the live nodes would save. The rest of
a long outage is reported if most nodes' clocks agree with the leader's, and still makes nothing expire. The figure is still an estimate. Where a drill's own time is steady, it is now up to 10 s too high, and in components it was too low for [another reason](restored-parents-are-worse.md). A query is shown as recovering for longer.
Two things are left out on purpose: the work that a machine would have done while it was away, which is not lost work, and more than 30 s of an outage whose length no second clock confirms, as on a lone node.

**One long firing.** On real processes a firing of 87 s took 102 s with a crash and reported 5.5 s, and several other pairs of runs looked alike. Such a comparison cannot tell a loss from a change of pace:
with no fault, one firing took 59 and then 78 s on shared cores, and another 74 and then 59. So we made the range log its position every second, killed its node three times, and timed how long it took to get as far again.

| seconds | first crash | second | third |
| --- | --- | --- | --- |
| later than the run without a crash | 4.2 | 11.6 | 8.9 |
| until the range was as far again | 5.0 | 5.6 | 5.5 |
| `lost_seconds` | 5.1 | 5.3 | 4.8 |

The report was right to within a second, which is also how finely we measured. The rest was pace: the restarted process listed 2.0 million rows a second where the first had listed 2.3, also before it met any crash.
That is not lost work, and neither is the second or so that a new process loses while it warms up. The earlier runs had no such log. In the simulator, eight such crashes cost 4.2 s on average and reported 4.7.

**Test.** `ReplayProgressTest`, `OutageTest`, and `RebalancingTest`: `aCrashIsChargedWithItsNodesIdleTimeAndWithTheHandoverBack` and `aMachineThatStaysAwayCostsTheCopyingButNotItsOwnWork`.
Each fails with its part of the fix taken out.
