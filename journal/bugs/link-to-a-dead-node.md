# A healthy node was called sick after another machine died

**The symptom.** The drill `THIRD_COPIES_WAIT_FOR_A_SWEEP` copied 12.5% of the input during a sweep, where 1% is allowed. A healthy node had given up its partitions 1.4 s after an eviction, because "its link carries 1.3 MB/s".

**A wrong guess.** The drill turned red just after a revert in the runtime, so we suspected that. The revert had only changed the schedule.

**The cause.** A suspect link is tested against the peer that it waits for most, and that peer died during the test. The peers are tested in a ring, so that a slow partner drags their median down too. But one of them shared the result of a test that it had already begun against another node, and the median stayed high. The round then waited 3 s for the dead peer, which counted as enough evidence.

**The fix.** A round in which the partner does not answer clears the suspect. `FailSlowDetectorTest.aLinkToADeadNodeIsNotHeldAgainstItsOtherEnd` fails without it.

**Rejected.** We could have compared the suspect with the lower of the median and its partner's rate. The partner is often under test against the suspect at that moment, so the two would keep clearing each other.
