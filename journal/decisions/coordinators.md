# Coordinators: a quick election, and disks that go back in time

**Overtaken in part.** A lost coordinator is now [replaced](replacing-coordinators.md), and [five hosts have five](growing-coordinators.md).

The coordinators are an Apache Ratis group. Two things were needed that Ratis does not give: losing the
leader is on the path of the headline number, and a coordinator may come back with an old or empty disk.
All figures are from one shared 32-core machine over loopback, much of the time at a load of 30 to 70.

## Replacing a leader

A Ratis follower sleeps for a whole election timeout and only then looks at the time, so it notices a
lost leader after one to two timeouts, even when the connection was reset at once. A timeout short
enough to matter would also fire on a busy machine.

Instead each coordinator asks the others how they stand, ten times a second (`Watch`). When a quorum has
lost the leader, by a broken link or 1.2 s of silence, the one with the longest log stands at once,
through the call that Ratis has for handing over leadership. Votes do not split, and one bad link deposes
nobody. Ratis's own timeouts, 1.5 to 2 s with pre-vote, remain as the fallback.

| | three servers in one process | four node processes |
| --- | --- | --- |
| commit of 1 KB, one at a time | 2.3 ms median, 5.1 ms at the 99th percentile | |
| linearizable read | 0.14 ms | |
| leader killed | next commit after 16 to 37 ms (4 runs) | shown as `down` after 0.24 to 0.25 s (3 runs) |
| leader silent | next commit after 1.16 to 1.23 s (3 runs) | shown as `down` after 1.43 to 1.59 s (14 runs) |
| first leader, cold JVM | 0.76 to 0.86 s (4 runs) | `cluster start` returns after 3.0 s |

For comparison, the design notes give 0.8 s and 3.1 s for a killed and a paused leader with Ratis alone
(not our own measurement). With 40 queries at once on four nodes, and the machine at twice its cores'
load, there was no election and no new epoch.

**What went wrong on the way**

- *Short first timeouts* (50 to 250 ms) were meant to make the first election quick. Ratis drops them as
  soon as a server has seen one vote request, so a split first round cost two seconds. `Watch` now calls
  the first election too. Its first version was slower still, 2.3 to 4.6 s, because Ratis silently
  declined it: it writes an empty log as (0, 0) in a vote and as (0, -1) elsewhere.
- *One failover in three took 4.15 s.* The leader before had been paused and resumed, and then froze for
  five seconds: Ratis steps down holding a lock, and waits for its senders, which want that lock to
  report the higher term. Senders are now never told of a higher term (`LinkRpc`), and `Watch` steps the
  leader down instead. The 14 runs above came after this.
- Ratis shuts a server down for good after a pause of a minute. That is switched off; a leader paused for
  70 s was back in 0.16 s.

## A leader whose disk is backed up

In a fault run on overloaded machines, a leader logged nothing for 13 s and acted on a kill 9.6 s late. No election
was called, so its process was running and answering the other coordinators. The logs say no more than that, but only two things
can stop a leader in that way, and both wait for its disk.

- **Its own fsync.** Ratis commits nothing that the leader has not synced, even if both followers have. With 100 nodes on four hosts, we
  capped the leader's disk at 15 MiB/s and began a load. Commits took 17, 97, 15 and 21 s, nobody called an election, and the load failed.
- **Its log file.** The thread that leads wrote each line itself. We did not see that block. A thread of its own now writes them (`QueuedHandler`).

Coordinators now tell each other how far they have synced. A follower that has been ahead of the leader for 4 s takes it for lost (`Lag`), and
the usual election follows if a majority agree. In the same trial another coordinator was leading within seconds, and the load finished, in 169 s.
A limit on a commit's time alone would have been simpler, but when every disk is slow it would pass the lead round and round, at an epoch each time.

We cannot prove that this is what happened in that run. A commit that takes over 2 s is now logged, so the next one will tell.

## Followers whose writes are slow

The test of slow followers failed once in a whole run, and then 13 times in 90 on a busy machine. Ratis sends no heartbeat while an append is under way, so both followers
timed out, and gave each other the pre-vote that deposed a healthy leader. The test had passed only because the timeouts are random. A coordinator now refuses
a pre-vote while another has just told it that it leads, unless that one's disk lags. The same test then failed 0 times in 180.

## Old, empty and damaged disks

Raft assumes that a disk never forgets. Let A and B commit a load while C lags, roll B back, and take A
away: B and C elect a leader that has never heard of the load. A rolled-back B can also forget that it
voted for a new leader, and help the deposed one to commit a second history.

Ratis discounts the votes of an *empty* log, which can be seen. A rolled-back one cannot. The options:

| | |
| --- | --- |
| mark a clean shutdown on the disk | the mark is rolled back with the disk |
| have the others remember how far each had got | misses a disk rolled back to just what they remember, which is the easiest case to produce |
| rejoin as a non-voter through a change of configuration | needs a leader, so the cluster could never restart as a whole |
| **distrust every start** | chosen |

These were weighed on paper; only the last was built. After every start a coordinator is *unproven*:

1. It follows and votes for nobody until it has heard the terms of enough others to meet any majority
   that it was part of.
2. An election in which it takes part needs one vote more than a majority: all three of three. Such a
   group shares two members with any majority, so one intact copy of every committed entry has a say.
   This is also how a new cluster forms, and how a whole cluster restarts, so no first start has to be
   told from an emptied disk.
3. It is proven once it applies an entry that names a number which it drew at this start. Only then does
   its node join the cluster, so a coordinator that shows as `up` can vote.

Ratis is unchanged: its messages go through our own links, where votes are counted first (`Electorate`).
A log that cannot be opened is moved aside and treated as empty. A log with a bad tail keeps its good
prefix, since a power cut can tear all three at once and a shortened log is just a rolled-back one.

That was not enough. On real machines, damage cut a log short of its own snapshot. Ratis opened it, put new
entries on top of the gap, and spun for ever waiting to apply them, so the coordinator never came back.
The first guess, a damaged file in the middle, was wrong: Ratis refuses those itself. Checking after Ratis
had opened the log hung as well, since it cannot then be closed. `Gaps` reads the files first.

A fault run then hung an emptied coordinator in the same spin, about once in 40 faults. The leader had sent
a snapshot, moved on, and sent another while the first was still being loaded; Ratis forgot the second.
Some 250 restarts in one process never hit that, and a watchdog written in the meantime would have hung on
closing the server, so it was taken out again. `ACCRETE_LOG=debug` on another fault run showed the cause.
A second snapshot is now refused until the first is loaded.

`BadDiskTest` plays both stories. With probation taken out, the rolled-back member is elected in the first; with
rule 1 taken out, the second history is committed. The second test passed without the rule at first: it
took so long over restarting that the deposed leader had stepped down by itself. It was made quicker.

**The price.** With one of three gone, a restart of a second stops the cluster until the first is back,
with any disk. From the inside this cannot be told from the first story. The operator can break the tie
by vouching for the disk ([operations](../../docs/operations/repair.md#a-coordinator-that-is-gone)). Two disks
rolled back at once are beyond this scheme, and so is one coordinator alone.

## A full disk

With a three-node cluster on a 300 MiB file system, a load that did not fit failed alone, and the next
query ran. With the last byte then taken by another program, the coordinators gave up their reserves,
accepted 4 MB more of queries, and stopped answering. They were back by themselves once there was room.

## Two stalls that were seen once

**No election for 37 s.** The leader's disk was emptied, a second coordinator was killed, and both came back. We played that 288 times on real Ratis servers, ten groups at
once on four busy cores. Half of the groups had snapshots, and the returns were spread over the seven seconds in which the survivor steps down. All three were always voting again within 6.7 s.

**No answer after a power cut.** Each node had its own ext4 file system, which was shut down without a flush while three clients saved data sets. The credentials kept their contents, so the
coordinators' records were as far ahead of the folders as they can be. In 18 cuts of three nodes and 8 of one, the cluster was back within 16 s with every acknowledged data set, and no node
reported a conflict of histories. In one more, no node started: a node's `lock` gave an I/O error, and it said so. That file system seemed not to have been mounted afresh, and the later cuts, in a mount namespace of their own, did not repeat it.
Neither result proves that the first sighting is mended.
