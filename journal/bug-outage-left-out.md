# `lost_seconds` leaves out an outage if the restarted leader's clock is far off

**How it showed.** In a review of [the fix for invented outages](bug-invented-outage.md). Every node is down for 20 s, and the new leader's wall clock is two days ahead of the others.
The query reports next to nothing lost. Before that fix it reported 30 s, however short the outage, or nothing if the clock was behind.

**Cause.** Only wall clocks can time an outage of every coordinator, and `ClusterClock` reads only the leader's. It believes none of it if most other clocks are over 30 s away.
By reading, the same happens when coordinators that kept running say that the outage was longer than 30 s. Answers are not affected, and things expire later, never sooner.

**Fix.** None was tried. The other nodes' clocks could time the outage, but the last entry is dated by the former leader's clock, which may be the wrong one. Believing them would then invent an outage again.
Taking only a result of under 30 s would mend most cases.

**Test.** `OutageTest.anOutageIsReportedThoughTheLeadersClockIsFarOff` is expected to fail.
