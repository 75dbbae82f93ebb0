# Six unexplained events, hunted again

**None of them showed, so none has a cause.** Each hunt ran for four minutes on three real nodes of `500df171`. They shared two cores with builds and tests, since most of the events were first seen on busy machines.
No node exited by itself, and no log has an exception or "a message was lost".

| the event | what was done | result |
| --- | --- | --- |
| A snapshot vanished. | An endless query met 9 kills and 7 pauses, while its newest snapshots were read at every node. | Of 286 readings of 31 snapshots, 239 succeeded, and 47 got no answer or a 503. |
| A refresh had not ended after 240 s. | Appends and refreshes met 10 kills and 5 pauses. | All 24 refreshes gave the right count. The longest took 8 s. |
| A leader exited under 99,000 facts. | Three clients sent that many to nodes of 448M, again and again. | All 48 queries with a file of facts were right. The 54 with facts in their text were refused for their size. |
| Two nodes exited after an eviction. | One or two nodes were paused 21 times, for 3 to 9 s. | All 69 queries were right. |
| No election came for 37 s. | One coordinator's folder was emptied, and another was killed, ten times. | The status answered within 15 s of both listening again. |
| No node answered after a power cut. | Every node was killed just after an append, ten times. The page cache survived, unlike in a real cut. | The status answered within 21 s of the start, and every append was there. |

These runs are short. [Earlier](checks-on-one-machine.md#three-events-that-were-never-explained-tried-again) [hunts](../decisions/coordinators.md#two-stalls-that-were-seen-once) also found nothing.

## A second hunt

It added real power cuts, and none of the events showed. Three nodes of `25967e45`, with 512M each, shared two cores. No node exited by itself, except for one whose file system had just been shut down.

| the event | what was done | result |
| --- | --- | --- |
| A leader exited under 99,000 facts. | Three analysts sent that many as text, for 90 s. | All 66 queries were right, in one term, with no warning. |
| Two nodes exited after an eviction. | One or two nodes were paused 17 times, for 3 to 9 s. The logs have 8 evictions and 6 terms. | All 44 loads and their queries were right. |
| A snapshot vanished. | Meanwhile an endless query had 19 snapshots, and those of the last minute were read after each. | Every reading succeeded. |
| No election came for 37 s. | The leader's folder was emptied and another coordinator was killed, six times. | All three were up within 12 s of their start. |
| No node answered after a power cut. | Each node's ext4 was shut down without a flush, five times, during loads. | All were up within 14 s, with all 44 acknowledged data sets whole. |

**The slow refresh** was hunted on five nodes of `4312b02c` on the same two cores, with eight clients and 11 faults in six minutes. All ten refreshes ended, the last 114 s after the faults.
Four had work to do, and took 76 to 147 s. Once the faults had stopped, the leader's log shows their steps ending one after another, in up to 38 s each, with no stall.
Starvation alone thus gives times of the order that was first seen. Answers, changes and snapshots passed their checkers. The starved cluster did break promise 4: six reports of lost time were just over a minute, up to 60.8 s, and once no new query completed for 108 s amid the faults.
