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
