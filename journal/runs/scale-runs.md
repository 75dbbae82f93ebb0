# Runs on 200 machines and 1,000 nodes

**Overtaken.** [The runs of release 0.2](release-0.2-on-machines.md) repeated these sizes.

The full record of these runs, on the builds named. [docs/operations/scale.md](../../docs/operations/scale.md) has the current summary.

Every query below that completed had the digest of a direct single-machine program. The journal tells
[what broke on the way](../decisions/scale.md), and compares [ways to route](../decisions/routing.md) and
[to share out the work](../decisions/placement.md#slow-machines).

| aim | seen | |
| --- | --- | --- |
| [200 machines](#200-machines), with the hub's owner or the leader lost | exact; a loss adds 4 to 11 s | met |
| [200 machines keep 60%](#from-16-to-200-machines) of the throughput a machine has among 16 | shortest paths 60 to 77%, components 48 to 55%, by which runs on 16 are taken | shortest paths, with no margin; **not for components** |
| [1,000 nodes](#1000-nodes), with a host lost | exact; complete within 2 s of the last fact, but once 4.6 s after a host was lost, and up to 9.7 s while a host was dropping packets | met |
| there, no healthy node evicted | none in 39 queries, with [a host starved on purpose](#a-starved-host); the builds before evicted 7 under the same packet loss, and 25 by chance | met, on one cluster |
| there, the leader under one core | 0.2 to 0.3 on average, and at most 0.64 in queries and while the cluster formed; 1.2 to 1.3 for 2 s while it helped to generate the graph | met, but for that |
| no node's links grow in step with the cluster | a worker has 150, 205 and 360 open files at 16, 193 and 1,000 nodes, and the leader at most 837 in queries; while all join, its peak is 734 at 500 nodes and 798 at 2,000, though it was **1,205** once | met, with [two exceptions](#1000-nodes) |
| [125 million edges a machine](#the-institutes-density), for ten minutes, with five losses | exact; each loss cost 7 to 13 s | met |

## The setting

Virtual machines with 4 GB for each core, and TLS on. Their traffic goes through tunnels that use the same cores, at about
0.1 ms a packet. They differ in speed by a factor of 2 to 3, and from hour to hour by nearly 2, since up to a third of their
time is stolen. A lost machine was destroyed: it fell silent, and its disk was gone.

```sh
accrete node --threads 1 --memory 3G --expect-nodes 200 ...
accrete generate graph --seed 1 --rows 2000M --hub 50000000 --dataset graph
accrete generate universe --seed 1 --rows 2000M --dataset sky
accrete query shortest-paths --dataset graph --json    # and components; lineage on sky
```

| expected, from `DirectAlgorithm` | seed 1 | seed 6 |
| --- | --- | --- |
| `distance` | 75,754,369 rows, `b46a9f432daa77cd` | 75,751,165, `a49cb2304a8bc72e` |
| `component` | 82,466,060, `4186fa31bbd58c99` | 82,464,753, `c324c18bbaa9fd02` |
| `ancestor` | 7,344,131, `81a8e990932784d7` | 7,312,935, `7369194af2c46410` |
| `origin` | 744,249, `d15f853e39fb1f35` | 754,763, `75366de1cab88321` |

A *first* run builds indexes, and a *kept* one finds them. *Sent* is the facts that left their node; it counts a second hop only
where the relay merges. *Cores* (the mean, without stolen time) and *memory* (the peak, without the page cache) are of the median
machine as a whole, read from its kernel every second or two by a separate program.

## 200 machines

Commit `e47bb14`, seed 1, one cluster of machines with one core. It began with 203, and lost leaders were replaced, so that at
least 200 were up at each of the six losses. Making the graph took 39 s and the universe 22. All 74 queries were exact, and
no healthy node was evicted during one.

| program | run | machines | seconds | joined, millions | sent, GB | cores | memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| shortest paths | first | 203 | 37.3 | 2,398 | 57 | 0.6 | 0.9 |
| | kept: median of 37 | 202 to 203 | 5.6 (4.9 to 9.8) | 2,319 | 22 | 0.6 | 0.8 |
| | the hub's owner lost at 4.6 s | 202 | **10.9** | 2,322 | 22 | 0.4 | 0.8 |
| | the leader lost at 4.1 s | 203 | **10.5** | 2,371 | 23 | 0.4 | 0.8 |
| components | first | 203 | 21.7 | 267 | 69 | 0.5 | 0.8 |
| | kept: median of 20 | 201 to 203 | 5.3 (4.7 to 8.0) | 263 | 3.3 | 0.4 | 0.8 |
| | the hub's owner lost at 2.8 s | 202 | **11.1** | 265 | 3.8 | 0.3 | 0.7 |
| | the leader lost at 2.8 s | 201 | **12.5** | 262 | 3.7 | 0.3 | 0.7 |
| lineage | first | 203 | 75.3 | 2,581 | 121 | 0.6 | 1.0 |
| | kept | 200 to 203 | 38.6, 38.7, 41.3, 46.7 | 582 | 34 | 0.6 | 0.7 |
| | a worker lost at 21 s | 201 | **43.9** | 583 | 34 | 0.6 | 0.7 |
| | the leader lost at 30 s | 200 | **50.7** | 583 | 34 | 0.5 | 0.7 |

The losses all fell in kept runs. Each program ran over and over until its machine had been destroyed, and those runs are among
the kept ones, so the slowest include some during which partitions were being copied. Three runs of shortest paths and one of
components, made to warm up, are left out; they took 4.8 to 6.3 s.

Earlier runs, on other machines:

| seconds: first; kept; with a loss | `0253dbd`, 175 to 200 machines of one core | `0ed99f8` and `67f4c72`, 200 of **two** cores |
| --- | --- | --- |
| shortest paths | 52 to 63; 9.1 to 9.6; 13.0 and 20.1 | 21.4; 6.2 to 8.4; 10.9 and 10.0 |
| components | 35.6; 8.2 to 11.9; 11.6 | 17.0; 2.5 to 3.4; 6.9 and 5.7 |
| lineage | 213 for a first run with a loss | 66.6; 18.7 to 19.6; 21.6, and 75.5 for a first run |

Much of the gain since `0253dbd` is the machines', not ours. The 213 s [is no regression that we can find](../decisions/scale.md#lineages-213-seconds).

**Bottleneck.** The one core, half of whose busy time goes to the tunnels, outside the node's process. A first run is mostly its index build, which sends
every row over two links. Lineage spends 28 of its 40 s in two recursions of 900 hops, at 16 ms a hop, and there the tunnels
take nearly three quarters.

## From 16 to 200 machines

![Times at 16 and 200 machines, and the stages of components](scale-efficiency.png)

Within half an hour the same machines were divided into twelve clusters of 16, which ran side by side, each with 160 million rows
and a hub of 4 million. Six had the commit above. Six had a later one, `73853d5` with `2f469d9` applied, which also ran on 199 machines.
The last column is the rows a second of one machine among many, over those of one among 16, by the median times.

| program | run | seconds on 16 | joined, millions | sent, GB | cores | memory, GB | seconds on many | many keep |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **`e47bb14`** | | | | | | | | |
| shortest paths | first | 27.9 (26.0 to 33.0) | 172 | 3.1 | 0.6 | 0.9 | 37.3 | 74% |
| | kept | 4.3 (3.8 to 6.5) | 168 | 0.6 | 0.6 | 0.9 | 5.6 | **77%** |
| components | first | 10.8 (10.4 to 12.5) | 20 | 2.0 | 0.6 | 0.7 | 21.7 | 49% |
| | kept | 2.7 (2.2 to 3.9) | 19 | 0.1 | 0.5 | 0.7 | 5.3 | **51%** |
| **the later one** | | | | | | | | |
| shortest paths | first | 25.7 (23.7 to 29.9) | 173 | 3.1 | 0.7 | 0.9 | 39.0 | 66% |
| | kept | 4.3 (3.7 to 6.5) | 168 | 0.6 | 0.6 | 0.9 | 6.2 (5.9 to 6.4) | **70%** |
| components | first | 11.1 (10.6 to 12.6) | 19 | 2.0 | 0.6 | 0.7 | 19.2 | 58% |
| | kept | 2.9 (2.5 to 4.3) | 19 | 0.1 | 0.5 | 0.7 | 5.3 (4.6 to 6.7) | **55%** |

On 16 machines a first row is six runs and a kept row thirty. The aim is 60%, and at `0253dbd` the figures were 59% and 40%.

**Part of that rise is a slower 16.** In these builds a coordinator with one core owned next to nothing, which idles a sixth of 16 machines
and a hundredth of 200. That now begins only at 20 nodes. Half an hour earlier, without it (`c3511dc`) and with only 48 of the machines at work,
three clusters of 16 took 3.4 s (2.7 to 3.7) for shortest paths and 2.6 (2.0 to 3.1) for components. Against those, `e47bb14` keeps **60%** and **48%**,
and today's engine is probably nearer to these figures than to the table's.

**Bottleneck.** For shortest paths, bytes and packets. The joins a machine makes stay level, 11.4 against 10.5 million, but each
sends 9.5 bytes instead of 3.6: above 48 nodes a fact takes two hops, and a sender meets the same vertex again less often.

The two stages of components that do most of its work keep 80%. The five between them (four on 16 machines) take 2.7 s instead of 0.7. The vertices that
the search misses are sent to every partition, and there are twenty times as many of them, 42,000; that and the scan for their
links take 1.8 s instead of 0.5. What is left is too large to label in one stage, and a stage that does nothing costs 0.14 s instead of 0.07.
The journal has [the designs that were tried](../decisions/scale.md#scaling).

## 1,000 nodes

Commit `185c6d2`, seed 1. One cluster of 40 hosts of 8 cores with 25 nodes each, all with `--threads 1 --memory 1200M`, and so a heap of 300 MB, the
coordinators too. It formed in 20 s. Making the graph took 24 s and the universe 12. All 29 queries were exact. Lost hosts were not replaced.

| program | run | nodes | seconds | joined, millions | sent, GB | cores of a host | memory of a host, GB | after the last fact, s | leader's cores: mean, peak |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| shortest paths | first | 1,000 | 52.9 | 3,207 | 75 | 6.2 | 11.3 | 0.6 | 0.25, 0.54 |
| | kept, nine runs | 1,000 | 4.9 to 10.5 | 3,220 | 37 | 5.5 | 12.3 | 0.2 to 1.8 | 0.26, 0.38 |
| | a host lost at 3.3 s | 1,000 | **23.9** | 5,442 | 64 | 3.0 | 12.3 | 0.5 | 0.25, 0.36 |
| components | first | 1,000 | 51.9 | 285 | 152 | 4.4 | 13.2 | 0.5 | 0.21, 0.36 |
| | kept | 1,000 | 6.7, 6.3 | 284 | 4.0 | 4.2 | 13.2 | 0.9, 0.6 | 0.21, 0.28 |
| | kept, nine runs | 950 | 5.0 to 8.1 | 284 | 4.0 | 3.4 | 11.8 | 0.4 to 1.0 | 0.17, 0.22 |
| | the leader's host lost at 4.9 s | 950 | **16.2** | 284 | 4.0 | 2.2 | 11.8 | 1.6 | 0.22, 0.64 |
| lineage | first, a host starved | 1,000 | **184.0** | 16,274 | 486 | 4.8 | 20.9 | 0.4 | 0.25, 0.49 |
| | second | 1,000 | 39.6 | 581 | 36 | 4.5 | 11.3 | 0.2 | 0.19, 0.32 |
| | kept | 975 | 33.6, 32.5 | 581 | 36 | 4.7 | 12.4 | 0.2, 0.3 | 0.17, 0.26 |
| | a host lost at 11.8 s | 975 | **45.7** | 583 | 47 | 4.2 | 11.3 | 0.2 | 0.17, 0.25 |

The last fact is timed by the last poll, five times a second, at which the query's counts had moved; the time after it includes
storing the answer. The leader's cores are those of its whole process, which is also a worker, by the kernel's account, and
its peak is over 2 s. That was 0.6 while the cluster formed, and passed one core once, at 1.2, while the graph was generated.

By `lost_seconds` the three hosts cost 19.1, 9.5 and 7.3 s, of which 6 is the silence that a cluster of this size bears. The first run of components sent twice
the 74 GB that an earlier build did, and we have not found out why. That build, `2187045`, took 56.5, 42.1 and 83.0 s for the three first runs, with seed 6.

**Evictions.** In this build no healthy leader was deposed, and in 28 queries nobody was evicted but the destroyed. During lineage's first run, one host had a quarter to a half of
its time stolen, and the leader evicted 24 of its nodes at once; a node of another host then lost a dispute. All were back in 21 s, but links, most of them that host's, broke
21 times in two minutes. Each of these is an epoch, and through that run of them **`lost_seconds` reached 96**. The [journal](../decisions/scale.md#1000-nodes-again) says what is known of the cause. It has [since been mended](#a-starved-host).

**Links.** A worker has about 360 open files, and no worker ever had 500. The leader has about 330, up to 650 in heavy queries, and 824 while all nodes joined; it used
to reach 2,500. [Joins and probes are paced](../decisions/failure-detection.md#the-leaders-links), so that peak does not follow the cluster's size, and the links that a node keeps
grow with its root. Fetching the 76 million distances took 13 s and hardly raised any worker's count. Two things can still make a node dial every other:

- a client that sends all of a large load, or asks for all of a large answer, through one node, which `accrete` does not do;
- the search for a part that its holders deny having.

Every node also holds the list of members and partitions, and a status lists every node.

**Bottleneck.** The hosts' processors, much of which goes to the kernel and the tunnels.

### A starved host

On 40 such hosts we made one drop a share of the packets that it sent, first under `4efa36d8`, and then on the same schedule under `fb02a757`. The latter
[bears longer](../decisions/scale.md#a-slow-host-is-not-a-lost-one) with the nodes of a host that is slow but still answers. Each build had one turn, running shortest paths over and over.

| | `4efa36d8` | `fb02a757` |
| --- | --- | --- |
| 20% dropped for 76 s: healthy nodes evicted | 1, of another host | **0** |
| links broken | 3 | 0 |
| the queries then running, s | 65.3 (first), 46.6, 10.1 | 69.3 (first), 33.4, 18.2, 7.3 |
| longest time after the last fact, s | 16.2 | 9.7 |
| 50% dropped for 20 s: healthy nodes evicted | 6 | **0** |
| links broken; epochs | 12; 23 | 9; 9 |
| the query then running, s; its `lost_seconds` | 42.5; 35.7 | 39.7; 17.4 |

So the nodes stay, but the query is hardly quicker. The cluster of `fb02a757` went on as follows. All of its 39 queries were exact, and nobody was evicted but the destroyed.

| program | run | nodes | seconds | `lost_seconds` | after the last fact, s |
| --- | --- | --- | --- | --- | --- |
| shortest paths | kept, 18 runs without faults | 1,000 | 4.3 to 7.4 | | 0.2 to 2.0 |
| | that host destroyed at 2.6 s | 1,000 | **22.7** | 12.3 | 4.6 |
| components | first, and two kept, with four busy loops on that host | 1,000 | 59.3; 7.4, 6.2 | | 0.7 |
| | kept, seven runs | 950 | 4.7 to 5.3 | | 0.4 to 0.7 |
| | the leader's host destroyed at 2.6 s | 950 | **23.6** | 11.0 | 0.9 |
| lineage | first, with the busy loops, and 50% dropped for 20 s | 1,000 | 93.6 | 15.9 | 0.2 |
| | second, and kept | 1,000, 975 | 33.3, 33.1 | | 0.3, 0.2 |
| | a host destroyed at 25 s | 975 | **39.3** | 7.3 | 0.2 |

Each destroyed host was out in about 6 s, as before. The loss of the leader's host took 7 s longer to get over than in the table above, although `lost_seconds` rose by only 1.5; we do not know why.
The leader used at most 0.63 cores in queries, and 1.3 for 2 s while the graph was generated. It had up to 837 files open in queries, but **1,205 while the nodes joined**, and another coordinator then had 1,003.
That one was not leading, so the change is unlikely to be the cause. How many they have while the cluster forms evidently varies more than one run had shown.

So we formed five more clusters of that build on 80 such hosts, with empty disks and no queries, and counted the leader's files three times a second. The peak does not follow the size.
What made the one run's higher is not known.

| nodes | 500 | 1,000 | 2,000 |
| --- | --- | --- | --- |
| the leader's open files: at the peak | 734 | 748, 745 | 773, 798 |
| once all had joined | 184 | 190, 188 | 228, 230 |
| seconds to form | 15 | 23, 22 | 37, 34 |

The extra patience lasts 30 s. A link to the host that stalls for longer still costs a node its place, and so does a host from which nothing at all is heard for 6 s.

## The institute's density

The whole graph on 16 machines of 2 cores, which is 125 million edges each, at commit `1f7e471` with `--threads 2 --memory 6G`.
Making it took 63 s.

| program | run | seconds | joined, millions | sent, GB | cores | memory, GB | `lost_seconds` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| shortest paths, 90 fares | first, four losses | 464.3 | 190,010 | 97 | 1.4 | 4.2 | 7.4, 13.1, 13.6, 5.0 |
| shortest paths, 170 fares | kept, five losses | **628.4** | 361,729 | 41 | 1.4 | 1.2 | 8.8, 12.8, 11.3, 9.5, 7.3 |
| shortest paths | kept | 35.4 | 2,048 | 12 | 1.4 | 1.2 | |
| | kept, one loss | 51.4 | 2,123 | 13 | 1.3 | 1.3 | 7.8 |
| components | first, kept | 82.1, 16.3 | 251 | 43, 1.4 | 1.3 | 1.4 | |

To last ten minutes, each edge is offered at n fares, k from 0 to n - 1. The cheapest is the edge's weight,
so the answer is the usual one. This multiplies the work, but not the state that has to be recovered.

```
distance(y, d + w + (w + k) % n) :- distance(x, d), edge(x, y, w), fare(k, n).
```

![Progress of the long query, and its recoveries](scale-losses.png)

The long query lost workers at 62, 179, 352, 465 and 579 s; the third was meant for 300. There was no run without faults to
compare with. An empty machine joined 10 s after each loss, and in the shorter query had its share after 45 to 90 s.

**Bottleneck.** Processors, and most of all the slowest machine: shares by speed change between stages, not within one.

## Running it

On up to seven machines of one core, deployed from the release archive as [operations.md](../../docs/operations/cluster.md) says.

| | seen |
| --- | --- |
| the systemd unit | starts, stops cleanly, and starts a killed node again. Those machines boot without systemd, so it ran as the first process of a namespace. Their host names were all alike, so workers needed `--advertise` |
| `load --on-nodes`, 2.2 GB of text | 8 to 12 s. A folder that is not allowed is refused |
| the same, with a machine destroyed | 11.8 s, against 7.6 to 9.1 in eight of the nine loads before it |
| `load --append` of the rest | 4 s, after which the digests were those of the whole graph |
| a node taken back, and another drained, under queries | 9 s and 6 s; six queries of six exact. New machines joined in the runs above |
| [parked rows](../decisions/recovery.md#work-that-waits-in-an-exchange), a node killed at 31 s | 3.7 s lost, and 66 s in all against 55 and 57; the same digest |
| the Slurm script | under Slurm 22.05, but **on one machine**, with four network namespaces as its nodes. It formed a cluster, outlived one of them, gave exact answers, and left no process after `scancel` |

One trial gave a wrong digest because each machine had made its own copy of the files, in a different order. The loader now
[compares the copies](../../docs/operations/cluster.md#machines).

## Not run

- More than one run of each loss.
- 200 machines on the commits after `73853d5`, which changed how workers share their time and when handovers happen.
- A loss during a first run on 200 machines, since `0253dbd`; and the dense runs, since `1f7e471`.
- A first run of lineage on 1,000 nodes without a starved host, since `2187045`.
- 1,000 nodes on 1,000 hosts, or on hosts with a core for each node; a network without tunnels.
- Wide rows at this size, and a load of 2 billion rows from files.
- The Slurm script on more than one machine.

## 30 billion edges and 6 TB: an extrapolation

**None of this was measured.** It is 150 million edges of 200 bytes on each of 200 machines of two cores like ours. The
low figure is the dense run's times 1.2, as if nothing were lost between 16 and 200 machines. The high one
is the 200-machine run's times 15, as if no overhead were fixed and the second core were no help. Both assume that columns which a query
does not read cost it nothing.

| | low | high |
| --- | --- | --- |
| shortest paths, first | 160 s | 560 s |
| shortest paths, kept | 42 s | 85 s |
| components, first | 100 s | 330 s |
| components, kept | 20 s | 80 s |
| lineage, first | | 1,100 s |
| lineage, kept | | 600 s |

The low figure for a first run of shortest paths adds an index build of 102 s, during which a machine was lost. Lineage's
figures are generous, since its hops do not multiply with the data. On the slowest machines that we have had, the high figures would be
up to three times these.

| a machine needs | | from |
| --- | --- | --- |
| disk | 67 GB | two copies of 30 GB, unpacked; 3.5 GB for an index; as much again for spills and checkpoints |
| memory | 6 GB | the dense runs' bound, of which an index build took 4.2 and shortest paths 1.2 |
| network | 100 MB/s | twice the 14 to 49 MB/s of the dense runs, for the second hop |
| time to take in a replacement | 7 to 14 minutes | 7 GB took 45 to 90 s |

Copying after a loss is what the wide rows make slow. Until it is done, a second loss can cost data.
