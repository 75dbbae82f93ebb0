# A cluster that had grown still died with its first machine

Found by the tester of the operator's tools.

**How it showed.** `cluster start --nodes 1`, `cluster add --nodes 3`, a load, and then the loss of the first node's folder. The parts were on the other three hosts,
and nothing could read them. A cluster begun with two nodes stalled until a log was copied by hand. The status warned, but no command could act on the warning.

**Cause.** The number of coordinators was fixed at the founding. `CoordinatorReplacer` only swapped one for another, and only if it was away or drained.

**Fix.** While there are fewer than three, a worker on a host with no coordinator is added, one at a time, by the same steps as a replacement. If one host has
half of them or more, one moves to a host that has none.

That opens a new danger: the founder may return on a disk from its time alone, and such a log elects itself. So it gives that log up when the others' leader calls,
or when any of them calls and its record beside the credentials shows that the log is old. The log is kept in `consensus/log/former`.

**Cost.** A cluster of two hosts that had one coordinator now has two. It stalls if either is away, where before it rode out the loss of the worker, and neither can be drained.
A grown cluster cannot shrink below three nodes. A load that is acknowledged in the seconds before the second coordinator votes still has its record on one host: the status is `degraded`, and `load` warns.
A founder that is restored whole, record included, from its time alone serves by itself until the others reach it, which is [a known defect](bug-old-coordinators.md).

**Tests.** `GrowthTest`, `CoordinatorReplacementTest.aClusterThatHasGrownGainsCoordinatorsUntilItHasThree` and `coordinatorsThatShareAHostMoveToHostsOfTheirOwn`, and
`StartTest.aSecondHostGetsACoordinatorAndTheStatusSaysWhatItsLossWouldCost`.
