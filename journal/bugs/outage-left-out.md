# `lost_seconds` left out an outage if a wall clock was far off

**How it showed.** In a review of [the fix for invented outages](invented-outage.md). Every node is down for 20 s, and the new leader's wall clock is two days ahead of the others.
The query reported next to nothing lost. So it did if the other coordinators kept running, and said that the outage had lasted 45 s.

**Cause.** Only wall clocks can time an outage of every coordinator, and `ClusterClock` read only the leader's. It believed none of it if most other clocks were over 30 s away.

**Fix.** Every node that answers gives a reading: its wall clock, less the date of the last entry. Two readings count. The former leader's is right unless its clock has jumped, since that clock dated the entry.
The one that most nodes agree on is right unless the date was wrong. The shorter is reported, unless it is negative. Where no two clocks agree, only the former leader's counts, and only up to 30 s.
The cluster's own clock moves as before, so nothing expires sooner.

**A second fix.** If the former leader's clock was wrong, and was put right during the outage, no reading was right. An outage of 20 s was reported as 1 s, or as two days.
Each entry of the log now also says how far the leader's clock is from the date that most hosts agree on (`AgreedDate`). If most agree after the outage too, those two dates time it.

A first attempt at this failed in two cases. A leader that had taken over without a restart had asked too few nodes, so now every leader asks up to four, in each epoch and every ten seconds.
And a clock that was put forward moved the cluster's own clock on by 30 s, so the agreed dates now shorten that step. They never lengthen it, so nothing expires sooner.

**A third fix.** Seed 47 of `STAGE_GIVEN_UP` reported 19 s of 28. The leader had restarted with a wrong clock and won the election, and the 13 s since its last entry were left out.
The coordinators that had kept running knew that time, but their word was used only as an upper bound. It is now what is reported.

**Cost.** Those probes, and about three bytes in each entry.

**What no rule can tell.** If every coordinator was down, and most hosts' clocks disagreed or jumped together, nothing has measured the outage. Answers are not affected.

**Test.** In `OutageTest`, `anOutageIsReportedThoughTheLeadersClockIsFarOff`, `aClockThatWasAlwaysFarOffTimesIt`, `nodesThatKeptRunningTimeALongOutageToo` and `theOtherClocksTimeItForOneThatIsALittleOff` fail without the fix.
The last replaces a test that asked for 30 s of an outage of 60. `anOutageIsReportedThoughTheLeadersClockWasPutRightDuringIt` and `soItIsIfThatLeaderTookOverWithoutARestart` fail without the second fix, and `coordinatorsThatKeptRunningTimeItThoughNoTwoClocksAgree` without the third.
