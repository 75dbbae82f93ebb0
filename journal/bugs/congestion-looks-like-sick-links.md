# On 200 machines, congestion looked like sick links

**The symptom.** A load of 30 billion rows had not ended after eleven minutes, at `fe77b6e4`. In its first seven, the leader gave 96 verdicts, 95 of them about links, and took partitions away 61 times.
Each move began an epoch and more copying, which caused more verdicts. A typical one said "0.0 MB/s, against the others' 7". Most of those nodes were well again ten seconds later.

Eight machines had shown the same thing twice, for 10 to 15 s. We took that for the effect of one machine with much stolen time, and left it. The simulator, and an hour of eight nodes on one machine, never showed it.

**The cause, as we read it.** A suspect was tested against the peer that it waited for most. In a saturated exchange that peer has the longest queue, so the test measured the queue. The median of three peers varied from 0 to 50 MB/s,
and a round that waited three seconds for one of them was enough evidence by itself.

| option | result |
| --- | --- |
| never test against a likelier suspect (`735dfc65`) | It mends a unit test. Seed 3 of `REPEATED_PAUSES` then took 63.4 s where 61.5 are allowed, and we did not find out why. It was not tried on machines. |
| give no verdict unless the peers reach a fixed rate | Not built: the rate would suit only one kind of network. |
| **confirm the verdict** by four more tests, each against another partner, and each beside the slowest of three peers | Chosen. Nothing changes until a verdict would have been given. |

**What it gains.** [The record of the run](../runs/release-0.2-on-machines.md#200-machines) has the verdicts of the same load on the same machines afterwards.

**What it costs.** A link that really is slow is named about two seconds later. One that is slow only between two nodes [needed a rule of its own](slow-link-of-two.md).

**The test** is `FailSlowDetectorTest.aBacklogAtOnePeerIsNotHeldAgainstTheNodeThatWaitsForIt`.
