# `lost_seconds` left out handovers, unsaved work and long outages

**How it showed.** Against a twin without faults, a crash that cost 9 s was reported as 2, one of 95 s as 1, and one of 83 s in components as 19.
On real processes a delay of 16 s was reported as 0.7. An outage of any length counted for 30 s at most.

**Cause.** A recovery ended once the workers had fired as many facts as the rewind made pending. Nobody knows the facts that a lost node fired and had not saved, and an idle
survivor has none. Nothing after the redoing was counted: new backups' checkpoints, the returned node's idle time, and the rewind of the handover.
After an outage only wall clocks know its length, and [one wrong clock had expired receipts](control-plane.md).

**Fix.** Every worker also times how much running a rewind undid (`UndoneTime`), and the first firing after a takeover counts as redone. Until the placement is even again, the
fault is also charged with further epochs, with the time that busy workers spend on new backups, and with what an even placement on the live nodes would save. The rest of
a long outage is reported if most nodes' clocks agree with the leader's, and still makes nothing expire. The figure is still an estimate. Where a drill's own time is steady, it is now up to 10 s too high, and in components it was too low for [another reason](bug-restored-parents-are-worse.md). A query is shown as recovering for longer.
Two things are left out on purpose: the work that a machine would have done while it was away, which is not lost work, and more than 30 s of an outage whose length no second clock confirms, as on a lone node.

**Still open.** On real processes one long firing of 87 s took 102 s with a crash, and reported 5.5 s. We ran such a firing of 35 s twice with a crash, on shared cores. It was 2 and 17 s late, and reported 6 s each time.
We then followed its progress through two crashes by snapshots. It fell about 5 s behind each time, reported 6 and 7, and went on at its old pace. So the recovery itself was covered there. We suspect that
the restarted process sometimes runs the same loop more slowly, which no figure could tell from slower work, but did not show that. There is no test, since it has not been seen in the simulator.

**Test.** `ReplayProgressTest`, `OutageTest`, and `RebalancingTest`: `aCrashIsChargedWithItsNodesIdleTimeAndWithTheHandoverBack` and `aMachineThatStaysAwayCostsTheCopyingButNotItsOwnWork`.
Each fails with its part of the fix taken out.
