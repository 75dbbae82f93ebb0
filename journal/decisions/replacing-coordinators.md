# Replacing a coordinator

At `0106c5a` a lost coordinator was never replaced, and a restart of a second one then stopped the cluster. Among 200 machines
that lose one every four hours, a coordinator goes every 11 days (not our own figure).

Every node now has the consensus code, resting until a leader calls on it. The leader replaces a coordinator that has not
voted for seven failure timeouts, through Ratis's joint consensus. The rules for [old disks](coordinators.md) apply to both
groups of a joint configuration.

**Ten seconds, not minutes.** We first thought of waiting until a coordinator was surely gone. But a replacement costs one
copy of a small log, the old coordinator can return as a worker, and while it is missing a second restart stops everything.
With eight local nodes, losing the three founders in turn, the cluster was degraded for about 12 s each time, and queries
that began at each loss completed with the same digest.

**A replaced coordinator keeps its log,** and only closes it. Deleting it on news that might be stale would be one more
emptied disk. Its old log is harmless, as in any Raft, [unless the others are restored from a backup](../bugs/abandoned-log-is-spliced-in.md).

**Finding the cluster.** A node asks the coordinators that it remembers, and the addresses that it was started with. Any
member refers it to the current ones, and the leader tells members that are down. We did not store a list of all members on
each node: the leader's referrals cover the same cases, also for a node with an empty disk.

## What went wrong

- **The founders founded again.** The first real run of `CoordinatorsTest` restarted all three on empty folders, just as the
  real leader had been killed. Nobody told them otherwise in time, and they made a second cluster. No data was at risk, but
  they stayed out. Now every coordinator keeps telling the former founders, and a founder that hears of a cluster before
  its own has committed anything sets its log aside. Without that last step, a node could have carried the first entries of one
  log into another, at the same terms and indexes. If no real coordinator is running, the second cluster still forms.
- **One old disk stopped a restart.** After a restart of everything, all three must vote. Ratis votes only for candidates that
  its log names, so a disk from before the replacements could vote for nobody. Our first design reopened an *empty* log with the
  right group, and missed the old one; a test written for the case waited for 90 s in vain. Such a voter now *endorses* a candidate
  whose log and term are ahead of its own. That counts only as the vote beyond a majority, and replaced the reopening.
- **A new cluster sometimes deposed its first leader,** which made `BadDiskTest` fail once. We guessed at a race in reading
  a status; mending it left 6 of 250 new groups with a second election, against 9 before. The cause was older: a status from
  term 0 was taken for a disk that had lagged since the clock's origin. With that mended it was 0 of 250.

## A healthy leader was replaced

That was reported from two-core machines during an index build. Ratis's leader steps down when no follower has answered for
its longest timeout, which was 2 s, and a follower answers only after its fsync. We held the followers' writes back:

| each write is late by | 1 s | 1.8 s | 2.5 s | 3.5 s |
| --- | --- | --- | --- | --- |
| elections, with 2 s | 0 | 0 | 1 | 2 |
| with three failure timeouts, 4.5 s | 0 | 0 | 0 | 0 |

We cannot show that this is what happened on those machines. The coordinators also use the same adaptive timeout as everyone
else now, in place of a fixed 1.2 s. The price is 0.3 s more to notice a silent leader, and a slower retry after a split vote.

## A restart while the leader is paused

The restarted coordinator cannot vote, so the cluster waits for the leader to resume. We found no sound way round that with three: the leader and
the restarted one may have committed entries that the third lacks, and only the leader can say.

But the stall went on after the leader had resumed. In four trials of four, the restarted coordinator was elected and deposed within 50 ms, and once the next vote split, which cost 2.5 s more.
Its first epoch said that it had restarted, so the others closed their links to its old process, and took those broken links for its death.
Now only a refused connection or silence counts. There was no second election in four more trials.

## Still open

While the cluster is degraded, a restart of a second coordinator stalls it until the first returns or the operator vouches for
the disk. Five coordinators ride that out; the cluster [now grows to five](growing-coordinators.md) on five hosts.
