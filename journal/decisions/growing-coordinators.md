# How many coordinators, and where

Their number was fixed at the founding. With three, [a restart of one while another is away](../bugs/restart-needs-every-coordinator.md) stalls the cluster, and nothing kept them on different racks.
Growth became safe once [no backup of one host could lead](init-and-recover.md). The leader now makes one change at a time: it adds a coordinator, moves one to a less crowded host or rack, or removes one.

## Five on five hosts needs removal

We planned only to add. But five coordinators on five hosts have no spare. A lost one could never be replaced, the cluster would stay degraded, and every drain would be refused.

| option, weighed on paper | |
| --- | --- |
| Five only from six hosts | The same trouble one loss later, and five hosts would still stall on a restart |
| Keep the absent one listed | Degraded for ever, and no drain |
| **Remove one that has no successor, down to three** | Chosen. Four hosts then have three coordinators and a spare, which heals a further loss too |

Growth counts the hosts that are up. Shrinking also counts those that have been down for under ten seconds, so a restart changes nothing.
One count for both does not work: a new leader takes every long-dead member for one that has only just gone, and would add a coordinator and remove it again after each election.

The status says `degraded` until the growth is done. Otherwise an operator could take two of five hosts down while there were still three coordinators.

## Racks

Five coordinators on racks of three, one and one hosts would give the first rack a majority, where three would not. So five are chosen only if no rack needs more than two of them, or there are fewer than three racks.
The leader never moves itself to even things out, since a crowded rack always has another coordinator, and a handover costs running queries an epoch.

## Numbers

An upgraded cluster of four nodes and one coordinator had two after 2.3 s, and three after 3.7 s. 

Six local nodes with five coordinators took 1,410 to 1,415 MiB, against 1,202 to 1,218 with three at `d8849938`. Three nodes, with three coordinators in both builds, took about 10 MiB more each, so a further coordinator costs some 70 MiB.
The median of seven trivial queries was 0.099, 0.107 and 0.138 s, against 0.106, 0.097 and 0.109, on a very busy machine.

`bin/fault-run local` on six hosts kept every promise through twelve faults, among them a lost coordinator, an old disk, a wrong start and a restart while the leader was paused.
The simulated log has a fixed number of members, so growth is tested only by `CoordinatorGrowthTest`, `GrowthTest` and on real processes.
