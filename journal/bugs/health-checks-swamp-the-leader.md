# Among 1,000 nodes, health checks swamped the leader

**The symptom.** A load of 2 billion edges made no headway on 1,000 nodes, five to each machine of two cores. Single steps of the leader took over 10 s, commits up to 31 s, and leaders kept being replaced.

**The cause.** Nearly every node of so crowded a cluster reports strain. For each of up to 375 tests, the leader ranked all suspects again, and sorted all members by searching that list.

| change | result on the same machines |
| --- | --- |
| Rank once a heartbeat, into a set, and test at most 25 suspects for each resource (`2e2da95a`) | Not enough. Commits still took 4 to 15 s, and four healthy nodes were called sick. |
| Above 200 nodes, also sample, rank and test less often. Keep the control tree between accusations, and drop a quadratic pass from measuring space (`0c6f5561`) | The leader kept its term, logged no slow commit and blamed no node. [The load and the query ended](../runs/release-0.2-on-machines.md#1000-nodes). |

Between the two, the leader's control thread spent 33% of its samples on ranking, 12% on space and 8% on the tree. The parts of the second change were not timed apart.

**The test** is `FailSlowDetectorTest.fewOfHundredsOfSuspectsAreTestedAtOnce`.

**What it cost.** The limit [let busy nodes hide a sick one](busy-nodes-hide-a-sick-one.md).
