# Only an operator makes a cluster

Four open bugs had one cause: any node that was named in `--coordinators` could found a cluster, with a secret that outlived clusters.
So [emptied founders made a second cluster](../bugs/second-cluster.md), [a lone coordinator could not be allowed to grow](../bugs/grown-cluster-has-one-coordinator.md),
a revoked token worked in the next cluster, and [a restored log lost track of tokens](../bugs/revocation-by-the-clock.md). The earlier entries called these unfixable,
since a command for founding "would only be one more record, which the script that made the first cluster would supply again". That misses the secret.
If the command also draws the secret, a script that runs it again makes a cluster that no old node or client will talk to.

The invariant is now: **a secret is used with one first log only.** `init` and `recover` are the only code that writes either. Kafka formats its storage explicitly too,
and etcd gives a restored cluster a new id.

## What the first log names

| option, weighed on paper | |
| --- | --- |
| One coordinator, which adds the others before it serves | The first design. But a disk image from just after `init` is a log that leads alone. Restored, it makes its own history, can recruit empty nodes, and then objects to the real cluster's log, which stops every client |
| Run `init` on each coordinator, with a shared id | A reinstalled machine's script would write a second first log under the old secret |
| **All the first coordinators, in a log on one of them** | Chosen. No copy of it can ever lead alone |

The price is one exception in the election. An empty log only [endorses](replacing-coordinators.md) a candidate, so one log and two empty ones elect nobody. They now give full votes to a log in which nothing has been decided.
We first meant "a log that ends at the first snapshot". But each election appends an entry, so a crash between the first election and the first copy would have left a cluster that could never start.
The test is therefore "no entry but those of elections".

A test found a hole in the first version. A node that had seen the cluster at work withheld its full vote, but still endorsed, and one emptied node then made up the majority. It now refuses outright
(`GrowthTest.aBackupOfTheFirstLogWinsNoVoteOfNodesThatKnowBetter`).

## One host

A host that has every coordinator can lead alone, and so can each of its backups. Nothing can stop that, so the backup must lack the secret. Such a cluster takes in no other host, and leaves by `recover`.
We expected to store a flag, "made for one host". None is needed: the state already says whether the cluster has ever had two hosts.

That flag also tells apart the clusters that an earlier release let grow around one coordinator. They grow their coordinators in place and keep their tokens, as an upgrade must. **They keep the old risk.**
A review restored such a first machine whole from its time alone, and it served old tokens and acknowledged loads. While it is cut off, that cannot be prevented if the tokens are kept.
Not growing would have the same risk, and would also lose everything with that machine. One `recover` after the upgrade ends it, and so does deleting the backups from that time.

## Recovering

`recover` replays one log, committed or not, and writes the result as the first log of a new id. The credentials list the ids that they replace, so a folder changes over when it is started with them:
it keeps its tables, and gives up its log and position. Copying the credentials is thus the operator's word on each machine. It replaces four procedures: copying logs, `trust-this-disk`, and deleting `last-seen` or `founded`.
A fifth went too. `cluster drain` could waive the objection of a node that had seen more than the log, which brought revoked tokens back.

- *The id is in the file of the secret.* With two files, a crash or a partial copy could pair a new id with the old secret.
- *The log is staged, and the credentials commit it.* With the credentials first, a crash would have had the next start retire the only surviving log.
- *Numbers jump.* Nodes may hold tables, and clients ids of queries and versions, from decisions that were lost. Running stages are discarded as after an upgrade, since their checkpoints may be from that lost future.

`init` refuses existing credentials, where `accrete credentials` kept them. Replacing them would let one stray command lock a running cluster out at its next restart.
For the same reason `cluster start` refuses when every folder is empty but the credentials remain: that is also what an unmounted volume looks like.

## Folders

A folder draws an id at its node's first start. A coordinator's record is kept under that id, so an old copy is noticed at another path or address too, and the leader keeps out a second holder of one id.
A folder that had joined before ids existed takes the record's old key, a hash of its address and path. A random id would have orphaned the record, and given each old backup an id of its own.

## Cost

Three runs each, in turns, on six cores of a machine that was very busy, in seconds. "After" also has the other changes of that day.

| | before (`d8849938`) | after (`7cd25939`) |
| --- | --- | --- |
| `cluster start` of 3 new nodes | 3.4, 3.3, 3.2 | 5.8, 4.9, 4.8 |
| of 6 | 4.2, 3.7, 3.7 | 6.0, 6.2, 6.4 |
| `cluster add --nodes 3` to one node | 1.8, 1.7, 1.9 | 5.5, 5.3, 5.6 |

We suspected the first election, which now installs a snapshot. In one pair of traced starts it took 0.33 s to the first voter's catching up, against 0.19. Making the certificate took 0.8 s, and the nodes listened 0.3 s later.

## What stays impossible

A cluster that was made for one host serves from a whole backup of that host. More widely, nothing can notice that every reachable machine was put back whole, and a copy of a whole cluster looks like a move.
