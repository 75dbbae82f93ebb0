# A cluster that had grown still died with its first machine

Found by the tester of the operator's tools. **It is fixed.** The last paragraph says how; the rest is the earlier attempt.

**How it showed.** `cluster start --nodes 1`, `cluster add --nodes 3`, a load, and then the loss of the first node's folder. The parts were on the other three hosts,
and nothing could read them. A cluster begun with two nodes stalled until a log was copied by hand. The status and `load` warned, but no command could act on the warning.

**Cause.** The number of coordinators was fixed at the founding. `CoordinatorReplacer` only swapped one for another, and only if it was away or drained.

**Fix, for two hosts.** Two coordinators gain a third on a host that has none, by the same steps as a replacement.
Such a cluster can then no longer shrink below three nodes. The Slurm script gives a job of two machines two coordinators, as `cluster start` does, so it stalls if either is lost, and loses nothing.

**Tried, for one host, and undone.** `f125c0b1` also grew a lone coordinator into three, and had a founder give up a log from its time alone when the others called.
That mended the case above, and passed 12 histories with faults aimed at the growth. But a tester of that change found two ways to a wrong answer, each with one machine's fault:

- The founder is reinstalled with its old command line, and is cut off for four seconds. It founds a rival cluster, while the real one runs. Clients that know both mixed them up: loads
  were lost in five runs of seven, and a query got the answer of another with the same number.
- The founder is restored whole from its time alone, after the others have been given new `--coordinators`. It gave stale answers and acknowledged appends, in four runs of four.

The rival could be made to stop once the others reach it. But while it is cut off, nothing tells it from a new cluster of one node, or from one that never grew. So growth would trade a loss of which every load warns
for wrong answers of which nothing does.

`1f1e6dd8` still moved one of two coordinators that shared a host. A second tester got the same rival from that: three began on one host, a replacement took one away, and the move took another.
So the move was undone too. Two replacements or drains can still take a cluster off its first host, as they always could. That host, reinstalled or restored whole, is then the case of
[coordinators that nobody contradicts](second-cluster.md), and a rival that has begun to serve does not stop when the real cluster reaches it.

Refusing loads in such a cluster was not tried. It would keep promise 3 only by making a documented layout useless, and would not save what had been loaded. A backup does.

**Tests.** `GrowthTest`, and in `CoordinatorReplacementTest`: `oneThatBeganOnTwoHostsGainsAThirdCoordinator`, `coordinatorsThatMayHaveBegunOnOneHostStayThere` and
`norDoTwoOnOneHostGainAThird`. `aClusterThatBeganOnOneHostGetsItsLogOntoAnother` is expected to fail.

**Fixed since.** Both rivals needed the grown cluster's secret. A reinstalled machine now founds nothing, and a cluster [leaves its one host with a new secret](../decisions/init-and-recover.md), so [coordinators can grow](../decisions/growing-coordinators.md).
The tests above gave way to `CoordinatorGrowthTest` and `ClusterIdentityTest`. A cluster that an earlier release let grow keeps its secret, and with it the second rival, until it is recovered once.
