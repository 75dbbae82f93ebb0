# `lost_seconds` left out an outage if a wall clock was far off

**How it showed.** In a review of [the fix for invented outages](invented-outage.md). Every node is down for 20 s, and the new leader's wall clock is two days ahead of the others.
The query reported next to nothing lost. So it did if the other coordinators kept running, and said that the outage had lasted 45 s.

**Cause.** Only wall clocks can time an outage of every coordinator, and `ClusterClock` read only the leader's. It believed none of it if most other clocks were over 30 s away.

**Fix.** Every node that answers gives a reading: its wall clock, less the date of the last entry. Two readings count. The former leader's is right unless its clock has jumped, since that clock dated the entry.
The one that most nodes agree on is right unless the date was wrong. The shorter is reported, unless it is negative. Where no two clocks agree, only the former leader's counts, and only up to 30 s.
The cluster's own clock moves as before, so nothing expires sooner. No format changed.

**Still open.** If the former leader's clock was ahead, and it is put right during the outage or its node does not return in time, no reading is right, and too little is reported. If it was behind, too much is.
The log holds no other date, so no rule can tell these cases from an outage of another length. Answers are not affected.

We tried a second date: each entry also says how far the leader's clock is from the median of those that answered its probes. The test below then passes, and so does an outage of 600 s with a clock that was two days ahead or behind.
Two cases still failed, both with an outage of 20 s. A leader that took over without a restart has probed too few nodes, and 1 s was reported. A clock that was behind and is put right agrees with the others, so the cluster's own clock
moves on by its 30 s, and 31 were reported. A whole fix needs every leader to keep asking for the clocks, a new field in every entry of the log, and other nodes' clocks to have a say in what expires. It was not kept.
A date on each node's own disk was not tried.

**Test.** In `OutageTest`, `anOutageIsReportedThoughTheLeadersClockIsFarOff`, `aClockThatWasAlwaysFarOffTimesIt`, `nodesThatKeptRunningTimeALongOutageToo` and `theOtherClocksTimeItForOneThatIsALittleOff` fail without the fix.
The last replaces a test that asked for 30 s of an outage of 60. `anOutageIsReportedThoughTheLeadersClockWasPutRightDuringIt` is expected to fail.
