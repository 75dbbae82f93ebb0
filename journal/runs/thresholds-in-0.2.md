# Thresholds and edge cases in 0.2

[The short manual](../decisions/short-manual.md) keeps what a user can act on. These passages have the finer thresholds, as the long manual gave them
just before release 0.2.0. They are not kept up to date.

## The optimiser

### The passes

They run in this order, on statistics of the inputs. *Large* means more than about a million rows. The glossary
defines *atom* and *goal*.

| pass | what it does | when |
| --- | --- | --- |
| `normalize` | Merges equal variables, and drops goals that cannot matter. A relation whose only recursive rule swaps its columns stops being recursive. | Always. |
| `remove-constant-columns` | Drops an integer key column that can hold only one value. | In any relation but an output. |
| `compare-with-extremes` | Turns "some row of the group is greater" into a comparison with the group's greatest value. | If the value is used only in one `<`, `<=`, `>` or `>=`, and the rule would make a million pairs, eight or more for each row. |
| `inline-relations` | Puts a relation's rules in place of an atom. It runs again at the end. | For a projection; a filter of an input, if few of its rows are read; a relation whose only reader joins nothing, or a filter with several such readers; a join that is read once, if it is large or multiplies its input; and a relation that only copies rows within a recursion. |
| `drop-contradictions` | Drops a rule in which a comparison of constants is false, as a parameter can make it. Relations that only that rule read are then not derived. | Unless the rule may fail. It does no arithmetic, and compares symbols only for equality. |
| `correlate-counts` | Counts a group's rows where they are stored, each time that a rule asks. | For a stored relation that has up to four rows for each key, if the group has that key. Not in a small query. |
| `drop-restated-groups` | In `edge(x, _), n = count : { edge(x, _) }`, takes the groups from the count, and reads `edge` once. | For an aggregate whose body cannot fail and is repeated outside it. |
| `solve-join-keys` | Solves `early - late + 1 = 0` for either variable, so that it can be looked up. Turns `t < s, t >= s - 2` into a rule for each value. | For linear equations over integers that need no division, and bands up to 8 wide. |
| `isolate-existence-tests` | If part of a body shares no variable with the rest, evaluates that part once. | Always. |
| `share-intersections` | If a cyclic join contains several triangles, as a clique does, computes the triangles once. | Outside a recursion, unless the rule starts from a constant or a small relation. |
| `linearize-closures` | Makes the transitive closure `r(x, z) :- r(x, y), r(y, z)` linear, so that it adds one edge at a time. | If the relation has no merged column. It may have further key columns and other recursive rules, and the rule further goals. |
| `match-components` | Uses the components operator. | See below. |
| `magic-sets` | Derives only the rows that are asked for, and reverses a linear recursion so that it starts from them. | If every atom that reads the relation restricts some column to at most an eighth of its values, even an atom of the same recursion. Never for an output. |
| `push-down-filters` | Makes a reader's tests before the joins of the relation that it reads. | If that has no other reader. In a recursion, for columns that are passed on unchanged. |
| `push-down-extremes` | Gives a linear recursion a `min` or `max` column, and turns it round if need be. `match-components` then runs again. | If its readers take only the least value of a column, or only the greatest. |
| `remove-unused-columns` | Drops the columns that no answer depends on, such as the seed from which a vertex was reached. | In any relation but an answer. With `min` or `max`, if its readers want only the best value, and none of them may fail. |
| `speculative-top-1` | Checks each key's best candidate for a `min` or `max` before its others. | If a large input offers 10 or more candidates for each key. |
| `hoist-invariant-joins` | Takes a join of large inputs, and a count over it, out of a recursion. The join may go through a small relation, such as one that gives the previous snapshot. | If the join is at most 1.5 times its input, and the recursion has more than 16 starting facts or the join is cached. |
| `materialize-views` | Caches such a join for later queries, whether it was hoisted or written as a rule. | If a recursion reads it, and it has no constants or tests. |
| `drop-implied-guards` | Lets a recursion read a relation itself, in place of the part of it that another recursion has reached. The two then run side by side, or as one if the first only has fewer columns. | If the second provably goes nowhere that the first does not, as `ancestor` in `lineage`. |
| `bin-range-joins` | Gives a join by inequalities a key. | If it would make a million pairs, 64 or more for each row of either side. |

Join orders, indexes and exchanges are then chosen a stage at a time, on the real sizes of what has been derived. The size of a
recursion is not known beforehand, so its plan rests on how many values each column can have. If the sizes that its
relations then reach show another order to be eight times cheaper, the recursion starts again in that order. That happens at
most once, and never after the query's owner has taken a snapshot of its rows. If only others have, snapshots may repeat those rows until the relation is complete.

A join outside a recursion of three or more atoms also starts again, once, if it has made and dropped four times as many rows as it reads.
Each atom is then first reduced to the rows that match all the others, unless the join is cyclic.

A derived relation is partitioned by the columns on which its readers join or group it, so that they need no index. If an index would serve
only a few probes, as in `halo(id: h, mass: m), m > 1e14, !halo(descendant: h)`, the large relation is scanned against those few keys instead.

A join is cut in two where its rows differ mostly in variables that are no longer needed. In
`met(z) :- met(x), member(x, g), member(z, g)`, each group `g` is then listed once, and not once for each of its members.

Before a large scan sends its rows to a join, it drops those outside the least and greatest values of the other relation, if that leaves at most half.

### Range joins

In `near(a, b) :- point(a, x), point(b, y), abs(x - y) <= 5`, one atom's rows are put in the cells of a grid, and each row of the other looks only
in the cells that it can reach. `explain` then shows `grid of point`. The grid has up to three dimensions, besides any columns that must be equal.

| condition | example |
| --- | --- |
| two linear inequalities | `x <= y, y < x + 500`, or `from <= t, t <= to` |
| a difference | `abs(x - y) < r` |
| a distance | `dx ^ 2 + dy ^ 2 + dz ^ 2 < r * r`, also with `sqrt`, `hypot` or `max` |

The limit `r` may differ from row to row. The cells are then sized for evenly spread values, so strongly clustered data gains less.
The columns must be finite, and the rule unable to fail. A distance that wraps round a periodic box is not recognised.

### Rules that may fail

An overflow or a division by zero fails the query even in a row that no answer needs. So a pass may skip
rows only where it can prove that none of them fails. It does that from each input column's least and greatest value:
`s - 1` is safe if snapshots run from 0 to 899, and so is a sum of non-negative lengths along a shortest path. A
comparison with a constant, such as `w > 0`, counts too. A counter that a recursion raises by small steps is safe as well,
since no cluster could hold the rows on the way to its overflow.

Most passes leave a rule alone if it may fail. If a pass does change such a rule, the rule is evaluated once more as written, looking
only for errors, and `explain` says so. To get the rewrite without that cost, add a test that rules the bad values out.

### Connected components

Passing labels along links takes as many steps as the graph is wide. The components operator contracts the graph instead, so its time hardly depends on the width. It is
used when all of these hold, and `explain` then says "connected components of":

- The relation has a `min` or `max` column, and is recursive only through itself, once in each rule.
- One key column is the vertex. Any others, like `snapshot` here, are passed on unchanged, and the links give their
  values. Each value is a graph of its own.
- The label is passed on unchanged. Without further keys, it may also be the better of itself and a vertex's id.
- The links are symmetric. Either the rules prove this, through any number of relations, or the links are a
  stored relation that is found to hold both directions. Without further keys, a filter on one end alone, such as
  `!blocked(y)`, is no obstacle.

If there is less than one starting vertex for every 4,096 links, the labels are propagated as written, since most of the graph is probably never reached.

### Counts and sums

A count, sum or mean over a large relation is made where the rows lie, and only its partial results cross the network. That takes two things:

- Its rules join the large relations on one column, and otherwise only look up small ones.
- That column is one of those that tell the counted rows apart, as the particle is in `shared(h, a, p) :- member(p, s, h), member(p, s - 1, a).`

`explain` then shows `aggregate ... in place`. Otherwise every counted row is sent to its group's partition. A stage also starts again with that plan if joining the rows of one key takes many seconds.

## Operations

### Large clusters

Give every node the same `--expect-nodes`, including nodes that join later. Coordinators need no more memory than other
nodes: 1,000 nodes ran with 1200M each. Some behaviour changes with size:

| size | what changes |
| --- | --- |
| over 8 nodes | Faster nodes get more partitions, so `cluster status` may show uneven shares. |
| 20 nodes or more | A coordinator with one thread owns only about one partition, since leading takes most of its core. |
| 48 nodes or more | Nodes take turns to join, about 80 a second. |
| over 200 nodes | The failure timeout grows from 1.5 s to at most 6 s. |
| 16 nodes or more on one host | While any node on that host still answers, a silent one there gets five times the failure timeout. |

### Copies and racks

Loaded and saved data is kept on three hosts. Indexes, answers and a running query's state can be computed again, and are kept on two.
A large index or intermediate table that took under 20 seconds is kept on one, and the parts of it that a crash takes are made again.
A load or a `--save-as` is acknowledged once two hosts have it, and the third copy is made in the background.
`cluster status` calls the cluster degraded until every copy exists. From then on, the data survives the loss of any two hosts.

Name each machine's rack with `--rack`, or any other group of machines that may fail together. The first two copies are then in different racks, as long as two racks are up,
and the third is in a third rack if there is one. With only two or three racks, each holds a copy of everything, so give them equal disk space.
While only one rack is up, the cluster is degraded. If the other will not return, drain its nodes.
A host with no `--rack` counts as a rack of its own. If you name racks later, the copies move in the background.

`--copies N` sets the number of copies of loaded and saved data, from 2 to 5. Give it to every node: the cluster follows the largest number among the nodes that are up.
A cluster with fewer hosts keeps one copy on each.

Each node copies at up to 128 MiB a second. However busy it is, copying gets at least a ninth of the file transfers that it has under way.
Third copies leave the last tenth of a disk free. If they do not fit, cached indexes are evicted, and then `cluster status` warns.

An answer that has lost both its copies is kept in case a holder returns, and the cluster stays degraded meanwhile. The status names such queries.
Delete them with `drop --query ID`, and run them again.

### Machines

**Adding.** Start a node with the same credentials, and give it the addresses of any running members as `--coordinators`. The new
node receives its share of the partitions in the background, while queries run. Partitions move as soon as the running stages would gain more from that than
they lose by the rewind. In a busy cluster of more than 8 nodes, that can take a minute. The coordinators' limits follow the smallest node, so one with less `--memory`
than the others stays out while its limits would delete answers or fail queries. `cluster status` then warns of it.

**Coordinators follow the hosts.** Two hosts have two, three or four hosts have three, and five or more have five. The leader keeps them on different hosts, and spreads them
over the racks. With three racks or more, no rack has a majority, even if that leaves only three coordinators. With two racks one must have, and `cluster status` warns of it.

**Leaving one host.** A cluster whose first coordinators are all on one host takes in no node of another host, because a backup of that host could later lead by itself.
To grow it, recover it with coordinators on several hosts. Nothing is lost, but every analyst needs a new token. For a local cluster, `cluster add` does this.

**Copying folders.** Never start two nodes on copies of one folder. The second stays out while the first runs. Before you start a copy of a whole cluster, give it
its own credentials with `recover`, or clients will not be able to tell the two apart.

**Draining.** `accrete cluster drain HOST:PORT` moves a node's partitions away, and returns when the node can be
stopped. A coordinator first gives up its vote, and the drain is
refused if no worker can take its place and fewer than three hosts would keep a coordinator. A script that uses the API must wait until
the node's `held` is 0, its `coordinator` is false, and `under_replicated` is 0.

Only `DELETE /api/v1/nodes/HOST:PORT/drain`, with its version, undoes a drain. A drained node leaves `cluster status` when it stops, and any node that later
starts at its address is still drained.

**Losing a machine** needs no action. The nodes that hold its other copies take over, and the lost copies are made again.
Data that has only one copy left is copied at once. While queries run, a third copy waits for up to a minute after the loss, or until a second loss.
Until `cluster status` says "Everything is on two hosts", a second loss may cost answers, and a third may cost data. A node that returns
can have any disk: unchanged, old, empty or damaged.

Meanwhile the status counts the partitions that wait for a copy (`under_replicated`, with `--json`). A copy counts only once
its node has reported it. So just after partitions are reassigned, as when a drain is undone, all of them may be counted for a moment.

**Restarting them all, one by one.** Wait each time until the node shows as `up` and nothing is
under-replicated. A coordinator shows as `up` only once it can vote.

**The failure timeout.** A node whose port refuses connections is evicted at once. A node that is only silent is evicted
after the failure timeout, 1.5 s. The timeout grows up to fourfold while heartbeats are arriving late. Set it with
`--failure-timeout TIME`, the same on every node. Raise it if the leader's log shows healthy nodes being evicted.

### A sick machine

A node is *sick* if it answers heartbeats, but its processors, its disk or its link are hung, or four times slower than the others'. The cluster
notices that about five seconds after work begins to wait for it, and names it in `cluster status`, the console, the leader's log and
the metrics. You need only mend the machine.

- **Its work moves at once,** as after a crash, and running queries list a recovery. A sick leader hands over the lead. No load, seal or checkpoint waits for it any longer.
- **It stays a member.** It keeps each file until the new holders have it. It keeps its vote too, until a healthy worker replaces it after a minute.
- **At most a quarter of the nodes lose their work,** or one of three. Two hosts and two racks always keep theirs. Any further sick node is named, and queries wait for it.
- **It gets work again** after 10 seconds of good health. Each relapse within ten minutes adds 10 seconds, up to five minutes. A restart clears the verdict.
  A sick node whose pauses outlast the failure timeout stays `down` until it has run for 10 seconds without one.

A node that keeps waiting for a resource is given speed tests, at the same moment as three other nodes. It is sick only if it fails every test for two
failure timeouts. So a hub, a brief pause, or a cluster that is slow everywhere blames nobody. Half of the processors' speed, a disk at 20 MB/s
and a link at 200 MB/s always pass. A node that is less than four times slower keeps its work, so drain it. On two hosts, a slow link is not blamed on either.

### A wrong folder

A node on an empty folder can only join a cluster. A node refuses to start on a folder of another cluster than its credentials.
**To start afresh**, stop every node, empty its folder, delete the credentials, and run `accrete init` again. No token of the old cluster works in the new one.
For a local cluster, delete its nodes' folders and `credentials/`, and run `cluster start`.

Each coordinator records how far it has got in `CREDENTIALS/founded/`, under its folder's id. Keep that folder off the data's volume,
and out of its backups. On an old folder the coordinator then catches up from the others, or waits for the right folders and says so in its log and to clients.
A node that cannot write its record still serves, and logs a warning.
If that file system hangs, the first change to a data set holds up replies for 5 s.

A node deletes the files that the coordinators do not know of, so it must never follow the wrong coordinators. If
its folder does not match theirs, the node stays out of the cluster, deletes nothing and keeps trying to join. Its log, the leader's log and `cluster status` say why.

| the warning says that the node | what happened | what to do |
| --- | --- | --- |
| belongs to another cluster | Two clusters that are older than `accrete init` share their credentials, and this node or the coordinators have the other's folders | Stop the nodes that have the wrong folders, and start them on the right ones. The others need no restart |
| has seen decisions that the log lacks | The coordinators were started on old folders, such as backups | Start the coordinators on the right folders. If those are lost, recover the cluster. But if the node was restored from its time as the only coordinator, give it an empty folder |
| cannot be checked | The node has been away for over 1,024 elections | Give it an empty folder. Its files have long been copied again |

While the coordinators may be the ones that are wrong, they serve no client: every request but the operator's `cluster status` gets a 503 that names the node.
That is so if a node of this cluster has seen more than their log. It is also so if a node of another cluster calls on a cluster that has no data sets, or
has never been a member and remembers coordinators at the same addresses. Stopping the node does not end this. Do as the table says. If the node is of another cluster, you can also run
`accrete cluster drain NODE`, and go on without it. It is not marked as drained, and may join again on a folder that fits.

Only a node that is running can object. So after a restart of everything, if workers on two or more hosts are missing and none has returned with its folder, the coordinators serve no client either.
Start a worker, or run the `cluster drain` that the message gives.

If the logs of two coordinators "hold different decisions", one of them was left out when the others were restored from a backup. It has no vote,
and a worker replaces it. If there is no worker to spare, stop it, delete its `DATA/consensus/log`, and start it.

To move a machine to another cluster, give it an empty folder. It also needs that cluster's credentials.

### A lost disk

If a node's folder vanishes, can no longer be written to or gives I/O errors, the node logs the
cause and exits with code 70. The others take over as after any crash.

A leader with a slow disk delays every decision, so the other coordinators replace it once it is three failure timeouts (4.5 s) behind
them. The leader's log names any commit that took over 2 s.

### Changing the cluster's size

The number of partitions follows the cluster's size, unless `--partitions P` fixed it at the first load. That choice is recorded, and outlasts the option. The cluster repartitions
when it has too few (under two for each worker thread) or too many (over four times what a new cluster of its size would have). It
first waits until no query, load or drain is under way.

Repartitioning drops the cached indexes, and copies the files of data sets and answers to their new nodes. Queries can run
meanwhile, and wait for the files that they need. Until the copying ends, `cluster drain` waits, and `cluster status` counts
partitions as under-replicated, although their old copies still exist. Each relation is then clustered again in the background.

### A damaged file

A query verifies each block of a table every time that it reads it, and so does a fetch. If one is bad, the file is mended or copied again from
another host, and the node checks all its other files at once. The query goes on as after a crash, and lists a recovery.
Files that no query reads are checked in the background, at 4 MiB a second, and at most every 20 seconds. The checks read the disk, and not the page cache.

A file that is damaged or cannot be read stops counting as a copy, but is kept until a good one takes its place. Without another copy, a node corrects one flipped bit
in each block of 64 bytes, and rebuilds up to 4 KiB of consecutive bytes in each 256 KiB, from parity that takes 3% more disk. If every copy is damaged, each block is taken
from one that has it. Mending needs room for a second copy of the file. Heavier damage needs another copy, and the background check takes three days for each terabyte, so keep backups.

State that has been spilled is verified at every read too, against checksums that are rooted in memory. If it is damaged, the node
logs that and gives up its partitions, and the query goes on as after a crash. A block that is being loaded is sent again.

The third time that a query meets damage on one node, that node gives up its partitions until the running queries have ended, within the same bounds as for
a full disk. Drain it, and have its disk checked. If the cluster cannot spare the node, the query fails the twentieth time, and names it.

### A full disk

A node uses all the free space but 256 MiB (a sixteenth, on a small disk), or at most `--disk SIZE`, which must be 32 MiB or more.
That covers its whole folder. The coordinators' log counts for at least 12 MiB on every node, and a sixteenth of SIZE, up to 4 GiB, is left for it to grow into.
The limit never refuses the log itself, since `drop` needs it. Whatever data sets and
answers do not occupy is the *working space*, which running queries share with the cached indexes.

| when | what happens |
| --- | --- |
| a query would not fit beside those that are running, on disk or in memory | it is `queued`, and its `reason` says what it needs |
| a stage is certain not to fit even alone | the query fails before the stage starts, and says what it needs |
| less than a fifth of the working space is free | cached indexes are evicted, the least recently used first |
| a snapshot would leave too little room | it is refused as `unavailable` |
| a query would have to give way as below, and snapshots take much space | it waits up to two minutes for them to expire. If that is not enough, unfinished relations can have no more snapshots |
| less than a tenth is free, or several large stages exceed the memory | the youngest large query drops its work, and is queued until the others end. The loss of a node alone does not cause this |
| a node refuses a query's checkpoints | after ten seconds the partitions that it backs up pause. After three minutes that counts as a disk that refuses writes |
| a disk refuses writes, and only one large query is left | that query fails within seconds, and no partition moves |

An answer takes up space for a week, unless you delete it with `drop --query ID`.

One unusually small disk does not limit the whole cluster. A disk counts as small if its room for Accrete is under three quarters
of the other nodes' room, perhaps because another program has filled it. When a small disk is full, its node gives up
its partitions, and running queries go on without it. The node still answers clients, and shows 0 partitions in `cluster status`.
The leader's log says why.

The node gets its partitions back once it has room for them and a quarter more, and the queries that were running have ended.
If its disk is no longer small, it waits for them for only a minute.
At most a quarter of the hosts give up their partitions in this way, or one host in a cluster of three. At least two hosts, in two racks if there are racks, always keep theirs.

While a load is clustered, it needs room for up to four copies of its rows. If there is less, it stores them as they came.
A load that meets full disks fails within about ten seconds, and `drop` still works. If another program takes the last
bytes of a coordinator's disk, the coordinator first uses its reserve, and then stops voting. It resumes by itself once there
is room.

### Loading on the nodes

With `load --on-nodes`, the nodes read the input files in parallel. Every machine must see the same files, inside a
folder that was given with `--allow`. A shared file system is best, but identical copies work too.

One node plans the load. Each other node compares its files with that node's before it reads them. If they differ, the load
fails and nothing is stored. The nodes always compare the files' names and sizes, and also a checksum:

| the files of one `.input` | what the checksum covers |
| --- | --- |
| Up to 16 MiB in all. | Every byte. |
| Larger, on a shared file system: both nodes see the same inode numbers and times. | 64 evenly spaced samples of 256 KiB. |
| Larger, and copied to each machine. | Every byte. The load restarts, and each node first reads all of its files. |

A load also fails if a file is changed before the load ends. A change of its times or permissions alone can fail it too.

It fails too if the planning node's files of a relation are missing or empty, and another node that takes part finds rows there.
So does the load of a simulation, if another node's copy of the folder has other snapshots or catalogues among those chosen.
However small such a load is, even an append of nothing, eight nodes take part, or all of a smaller cluster.
A load is refused if its missing and empty inputs take over 1 MiB to describe, which is tens of thousands of ordinary ones.
A relation that has no files is left out of the load, and the command names it.

## Limits

### What is shared

One analyst may hold at most twice as much of a resource as is still free. A lone analyst therefore gets two thirds of it, and
some is always left for a newcomer. Past that share, a query waits, or the request gets a 503, which clients repeat.

| | in all |
| --- | --- |
| running queries | 32, and up to 64 for analysts who have none running |
| unfinished queries | 1,000 |
| programs, facts, histories, what is known of queries' tables and snapshots, and 30 minutes of request ids on the coordinators | 60 MiB, and half of that for one query. Past half of it, the analysts whose ended queries take most lose some that are a minute old, cheap ones first. A new leader keeps all that it finds until a query or a load begins, and then up to five eighths. If running queries overdraw it by a quarter, the analyst who holds most loses their largest |
| plans of running stages, with their facts | half of the above, as they are held in memory, and at most 128 MiB |
| open loads | 256 |
| what the coordinators know of data sets and open loads | 30 MiB. A save takes as much as its program and facts. A block takes about 100 bytes, and up to 1 KiB while its load is open. A relation or an append takes at least 5 KiB, or less if it has under 1,000 rows. Samples shrink first; past the share, loads and `--save-as` fail. Other analysts' open loads can only make a load wait |
| what they know of kept indexes | 15 MiB, beyond which the least recently used are evicted |
| 30 minutes of changes and refusals, by their ids | a quarter of the room for programs. The operator always has a share |
| requests that wait at the leader | 10,000. Each node passes on 64 of an analyst's long polls at a time, and 64 other requests |
| the disks, for data sets and for answers | all nodes' space. Past the share for data sets, loads and `--save-as` are refused; past that for answers, new queries are. The operator is exempt |
| the file system of `--backups` | its size. Past the share, a backup fails. The operator is exempt |
| connections with a token, on each node | 1,024 |
| the heap, for requests | 157 MiB |

The coordinators' limits follow the `--memory` of the smallest node, up to 512 MiB for queries and 128 MiB for data sets and for indexes.

A node keeps 512 connections that have shown no token and 2,048 that have sent nothing. Past that it closes the oldest.
A request may have 100 headers, and a connection 64 requests that wait for their replies.

### A request

| | at most |
| --- | --- |
| a program, with its includes | 1 MiB and 200,000 tokens; more |
| a program with its facts | 8 MiB and two million values; 100,000 facts as text. With `--memory 448M`, 3 MiB |
| a JSON body | 250,000 tokens, and 2 MiB unless it holds a program. A load's relations may take 32 MiB, and only the heap bounds a backup's requests |
| a block of rows | 64 MiB and 2²³ values, and what the heap can hold |
| one symbol | 1 MiB |
| a program's name, a request id | 1,024 characters |
| all other names and columns of a request | 64 KiB |
| the names and columns of one data set | 7 MiB, and up to 32 MiB on larger nodes |
| a reply from the leader, such as a plan, but not a listing | 15 MiB |
| the reason that a query failed | 4,000 characters; the rest is cut |
| checking a program | 10 s |
| planning one stage | 60 s; 10 s for `explain` |
| a page of rows | 65,536 rows, 2 MiB of symbols, and 262,144 values (twice that as a block). One row may take 8 MiB |

A plan that takes more than 0.1 s moves to another thread, and after 2 s to a third, so it holds up only other slow plans.
If the leader's heap is about to run out, a plan that holds more than a twelfth of it, or 64 MiB, three times in a row fails its query. Other plans start again.
`cancel` stops planning as it stops a running stage, or the writing of its tables.

### The heap

Each node has one budget, of 70% of its heap. Nearly everything that users can make large draws on it.

| holder | gets | when the budget is spent |
| --- | --- | --- |
| running queries | always a quarter, and up to half if that is free | the analyst who holds most loses their largest query |
| requests: bodies, blocks being loaded, programs being checked, pages and replies | up to three quarters | they wait for up to 20 s, and then get a 503. One that can never fit gets a 400 |
| messages waiting to be sent or saved | what is free, and an eighth more | copies and checkpoints are dropped and sent again. Dropped facts cost a recovery |
| rows that have arrived and wait to be merged | an eighth, for which requests make way | further rows wait off the heap, and may spill |

A large catalogue leaves up to a quarter less for them. A client that has taken 5 s over sending a body or reading a reply
is cut off if another analyst is waiting for the heap.

With `--memory 448M` the budget is 90 MiB. One large block or program then takes most of it, so such requests run one at a time,
and wait while queries hold many symbols. A program that derives a hundred relations in one stage may not fit.

## Refresh

### What is computed

`accrete refresh DATASET --explain`, or `cluster.explain_refresh`, says for each relation which of these applies, and why.

| relation | what a refresh does |
| --- | --- |
| a join, a filter or a check | Starts from the changed rows. |
| under a negation, an aggregate or a `limit` | Computes the groups that changed rows touch. A group that is new costs only its new rows. |
| a recursion | Continues from its former fixpoint. If it has lost a derivation, it first derives again whatever rested on that. |
| connected components, when links were only added | Unites the former components, and relabels those that merged. |
| a recursion that counts or aggregates | Computes it whole, and passes on only the differences. |

A whole program runs afresh if an input was replaced or lost snapshots, if more than a quarter of its input rows are new, or if it met an arithmetic error that a later test made harmless.

To make this possible, `--save-as` also stores the program's aggregates and recursions, unless they have more than twice the rows of its inputs and outputs.
They count against the owner's share, go with the save's last output, and are in no backup. So the first refresh after a restore runs afresh. A query that saves nothing stores none.

Rows that a refresh adds become a new segment, and rows that it takes out are listed as *tombstones*, which every reader leaves out. Once a third of a relation's rows are tombstones, it is written anew.
An output with a symbol column is written anew whenever it loses a row. Programs that read a relation which was written anew run afresh. Nothing can be appended to a relation that has tombstones.

Cached views and indexes follow appends in the same way, without any command.

### What it costs

These are from `bin/benchmark --scenarios refresh --rows 200M --nodes 8 --threads 2 --repeats 3`, on one machine of 32 cores. Snapshots 898, 899 and 900 were appended and refreshed in turn, on nodes that had just started.

| program | first run | first run with `--save-as` | a refresh | a refresh's share of the first run's processor time |
| --- | --- | --- | --- | --- |
| `shortest-paths` | 10.1 s | 8.3 s | 0.4 to 0.7 s | 2 to 4% |
| `components` | 32.7 s | 29.5 s | 2.4 to 2.7 s | 7 to 11% |
| `sublink-trees` | 24.3 s | 32.8 s | 3.2 to 3.5 s | 6% |
| `gadget4-trees` | 13.6 s | 20.6 s | 4.1 to 6.9 s | 13 to 18% |
| `overlap-trees` | 5.3 s | 7.5 s | 1.8 to 2.2 s | 19 to 24% |
| `lineage`, of the same galaxies | 6.6 s | 9.4 s | 2.5 to 4.5 s | 28 to 49% |

A new query for the lineage of the new snapshot's galaxies takes 4.8 to 5.8 s. A refresh has 3 to 19 stages, and at this size their fixed cost is most of its time.

## Files

### Text

| option | `facts` | `csv` | meaning |
| --- | --- | --- | --- |
| `delimiter` | tab | `,` | any string; `whitespace` is any run of spaces and tabs |
| `headers` | `false` | `true` | the first line names the columns; `facts` skips it, unless `columns` uses its names. `"skip"` is `true` without the checks of a header below |
| `comment` | none | `#` | begins a comment |
| `rfc4180` | `false` | `true` | fields may be quoted; makes the default delimiter a comma |

- Lines end with LF, CRLF or CR, and the last needs no end. Blank lines are skipped, except where
  the relation is a single symbol and the format is not `csv`: there a blank line is the empty symbol. A row of empty fields is skipped unless every column is a symbol.
  With `@row` or `@joined_row` it is a row of missing values, so later rows keep their numbers.
- A comment may be indented, or follow a row, unless it could be part of a symbol. `facts` takes `#` for a comment unasked if the file has no header and its first column is numeric.
- UTF-16 and UTF-32 are converted to UTF-8. They need a byte order mark. A mark that begins a later line, as where files were joined, is an error.
- A row with too few fields is an error. Unlike in Soufflé, so is a row with too many, because that usually means a wrong
  declaration. Extra fields are allowed if you use `columns` on a file that has no header, or whose header `facts` skips.
  Otherwise each row must have a field for each of the header's names.
- A header may follow comments and blank lines. If columns are found by position, a header that could be a row is an error. That is one with numbers
  above the numeric columns, or, after other lines, one with other names than the declared above symbols. With `headers=true`, pandas's `0,1,2` is accepted.
  A header that has all the wanted names may also follow title rows, or be a comment, as numpy and astropy write it. It is an error if two comments could be the header, and disagree.
- A comment is the header if it has the wanted names, and one name for each field, with the rows' delimiter between them. So where blanks separate the fields, `# mass has solar units` names four columns.
  If such a file has no header, say `headers=false`. A comment with blanks above rows with another delimiter is the header only if you declare all its names. Otherwise it is an error.
- Without `columns`, `facts` refuses a header or comment that has the declared names in another order, even with numbers or units, as in `id(1)` or `mass[Msun]`.
- Unless you give `comment`, a line that begins with `#` and could be a row is an error. Say `comment=""` to read such lines, or `comment="#"` to skip them. A row that repeats the header is an error too.
- A `consistent-trees` file that has a count of trees must have that many, all the haloes of the last one, and a final line end. If you edit such a file, remove the count.
  A file that ends in its header is an error, unless it is a list of haloes: one named `hlist...`, or one that has `Mpeak` or lacks `num_prog`.
- Numbers may have spaces round them. A value out of range, a fraction in an integer column and NaN
  are errors. Symbols are taken byte for byte. Fortran's exponents are read, as in `0.15D+01`. `True` and `False` are 1 and 0, in any case, and so are `T` and `F` in an integer column.
- An integer may be written as a float, such as `1.100e+01`, if it is below 2^53 and its digits reach the units. `1.23457e+12` is an error, since it may have been rounded.
  One digit with an exponent of up to 5 is accepted, because R writes 100000 as `1e+05`.
- Two NUL bytes in a row are an error, and so is one at either end of an unquoted field. They are the signs of a torn write, and of UTF-16 with no mark. Keep such symbols in Parquet.
- A relation with no columns is true if its file has a line, which is `()` or empty.
- Gzip is recognised by its content, and nothing may follow its last member. A row may be 16 MB long.
- A file is read by all cores at once, unless it is gzipped, is UTF-16 or UTF-32, or may hold quoted symbols. Many such
  files are still read side by side. If you read only numbers from a quoted file of over 32 MB, a line break inside a field can fail the load. Gzip such a file.

### HDF5

A column is a dataset with one dimension, one component of a dataset with two (`Position[2]`), or a
member of a compound dataset (`Subhalos/TrackId`, `Subhalos/Position[2]`). Paths start from `group`, or from the root if they
begin with `/`. All of a relation's datasets must be equally long. Files are read in slices, so
their size does not matter. One chunk of each chosen dataset must fit in the heap. If they do not fit together, the load fails and says so.

Among several files, one that has none of the datasets counts as empty, since simulation codes write empty
chunks that way. A file that has only some of them is an error.

So is a file that its writer has not closed, or whose writer died. If you trust such a file, `h5clear -s` marks it as closed.
A file that was closed before it was filled cannot be told from a whole one.

The filters are deflate, shuffle, LZF, LZ4, bit shuffle, N-bit, scale-offset and Fletcher-32, whose checksums are
verified. Integers and floats may have any precision up to 64 bits, and addresses four or eight bytes. Booleans and other enumerations are read as their integers. Chunks that were never written cannot be read, but the datasets beside them can.

Links to other files, virtual datasets, and datasets that are one reference to another are followed. A file's name starts from the folder of the file that gives it, and a node
opens it only if `--allow` covers it. Each part of a virtual dataset or a region must be one rectangle of a dataset that holds its own values. A missing file, or a row that no
part covers, is an error: no fill value is used. Values keep the type that their own dataset has.

## Simulations

### What is loaded

| relation | a row for |
| --- | --- |
| `member(particle, snapshot, halo)` | each particle that is in a halo |
| `ranked(particle, snapshot, halo, rank)` | the same, where rank 1 is the most bound. Only subhaloes have this order |
| `catalogue(halo, snapshot, particles, mass, host)` | each halo. Its `host` is the first halo of its friends-of-friends group |
| `position(halo, x, y, z)`, `velocity(halo, vmax)`, `stellar(halo, mass)` | each halo for which the catalogue has that quantity, unless it is NaN |
| `star(particle, snapshot, mass)` | each particle of type 4 in each snapshot, in a halo or not. IllustrisTNG's wind cells are left out |
| `scale(snapshot, factor)` | each snapshot |
| `header(snapshot, name, value)` | each number in a snapshot's header |

- A halo is a subhalo, or a friends-of-friends group if the run has no subhaloes.
- **A halo's id is snapshot × 10¹² + its number in that snapshot's catalogue.** The number is its row, from
  0, or for SWIFT its `GroupID`. So the first subhalo of snapshot 23 is `23000000000000`.
- Units are the files' own.
- `stellar` is empty for a run with no stars. A SWIFT run with gas or stars has no `stellar`, so give `mergers` your own.
- Snapshots that were written without the stars that their catalogue counts, or stripped of the stars' `Masses`, give no `star`. A catalogue of a run with stars that was stripped of `SubhaloMassType` gives no `stellar`.
  Wind cells are known by `GFM_StellarFormationTime`, so AREPO's files give no `star` without it, unless their `Config` has no `GFM` option.
- A relation is loaded for all of a data set's snapshots or for none. So an append leaves out one that the data set lacks.
  It is refused if its files cannot give one that the data set has, or if it brings the first catalogue: wait for SWIFT's, or load everything again.
  So keep a `catalogue` or `stellar` of your own in another data set, or drop it before each append. SWIFT's users may leave their `stellar`.
- `position` and `velocity` are empty if no catalogue has the quantity. If only some do, they are left out, or stay empty in an append.
- Particle ids keep all 64 bits. Those of 2⁶³ and above appear as negative numbers; in numpy,
  `.view("uint64")` restores them.
- The files order each particle type by binding energy, but do not say how the types interleave. So each
  type is ranked on its own, from 1.

### Appending only the same run

A data set records its run's code, box size, cosmology and units, the chosen particle types, the kind of halo, and each snapshot's
scale factor and counts. `accrete datasets --json` shows this as `simulation`, and a backup keeps it.
The cluster checks an append against the record when it commits, and refuses it if:

- its code, box size, cosmology, units or kind of halo is different, or `--types` would load other types;
- it has another number of dark-matter particles, although all the loaded snapshots have the same number;
- a scale factor is out of order with its snapshot's number;
- a loaded snapshot has since been rewritten. Each one that the folder still has is compared by its header, and by the first
  16,384 particles and haloes of its first and last chunks. Copying or deleting those files does no harm.

Two runs with the same parameters can be told apart only by the last test, so keep at least one loaded snapshot in the folder.

An append makes the trees that were saved in the data set stale. Relations that release 0.1.0 saved there have no record of
their inputs, so all of them become stale, and so does any other relation that it loaded with `--cluster-by`. Append an empty file to such a relation to confirm that it is up to date.

`member`, `ranked` and `scale` take no rows from any other kind of load. If you replace one of them, the data set loses its record.

A data set with no record, such as one that release 0.1.0 loaded, takes no append until you state the types that it was loaded with.
If it was loaded without `--types`, list all the types of the run. This gives it a record, even if no snapshot is new:

### Errors

The error names the file, and nothing is loaded, if:

- a chunk is missing, cut short, still being written or fails its checksum, or the chunks' counts do not add up to their header's total;
- a catalogue and its snapshot have different times or boxes, or the snapshots are not all of one run and in order of time;
- a snapshot of GADGET-4 or AREPO is not in order of group and binding energy, or its order cannot be checked. The check needs `SubhaloIDMostbound`, or else `GroupPos`
  and `Coordinates`, so keep one or the other if you strip the files. With neither, the name `BASE-groupordered` vouches for the order;
- a snapshot of SWIFT is a subsample, or was written with `Snapshots:invoke_fof: 0`, so that its group ids are from an earlier time;
- SWIFT's catalogue has other `Sizes` than the particles' `FOFGroupIDs` give. Up to 32,768 groups are compared. Beyond 67 million particles of a type, the check
  sees only a group that has too many of the first 67 million.

## The API

### Versions

A change that destroys something names the version that it was decided on, in an `If-Match` header or as `?if_match=VERSION`.
Without a version it gets a 428. If its target has changed since, it gets a 412 and does nothing. Versions never repeat, even
under a name that is used again, so no copy of such a change acts twice, however late it comes.

| change | read its version with | it is refused if there has been a change to |
| --- | --- | --- |
| dropping a data set | `GET /datasets/NAME/version`, or any description of the data set | any of its relations |
| dropping a relation, or a submission whose `replace` would replace some | the same | those relations |
| dropping all cached views | the same | the cache, by another such drop |
| a load with `replace`, or dropping snapshots | the same | the relations that it changes, or a drop of any other. This is checked again at the commit |
| removing a tag | the same | that tag, by being made again |
| `POST /limits` | `GET /limits` | the limits |
| a drain, or undoing one | `GET /nodes/NODE/drain` | that node's drain |

Each of these replies gives the version in its `version` field and its `ETag`. A request that destroys nothing needs no version.

A query with `save_as` is checked again when it ends. If the data set has been dropped meanwhile, or a relation that the query would save has
changed, nothing is saved. The query's state is then `failed`, but it has its `outputs`, and their rows can be read.

### Repeating a change

A submission, the start of a load and a backup have their `request_id` in the body. Any other change takes it in the
address, as above: a drop, a drain, a revocation, new limits, a commit, an abort, a cancellation or the deletion of a query.

- The cluster remembers the outcome for 30 minutes, a refusal too, and gives it to every copy. So to try a refused request
  again, draw a new id. A submission's id is remembered for as long as its query, and that of a revocation of all of an analyst's tokens for good.
- A later copy, or one with no id, is a new request. If it names a version and an earlier copy has acted, it gets a 412 or a 404.
  Otherwise it may run a query, drop all cached views or revoke tokens again.
- A copy gets a 503 if it acted so long ago that its outcome is gone: a submission whose query has been deleted, a block whose table has gone, or a commit after 30 minutes.
  An abort of a committed load gets a 400.

## Commands

### Clustering

A loaded or saved relation is stored as an index by its first column, so a query that joins on that column builds no index.
`--cluster-by particle` chooses that column instead, in each relation that has one of this name. Give several names, with commas, for several relations.
`datasets --json` shows the column as `clustered_by`.

- The order of the input is lost. Only a relation of up to 1,024 rows may be stored as it came.
- The rows of a very frequent value are spread over all partitions. If a large relation's first column has too few values to fill the partitions evenly, the default is the first column that has enough.
- An append adds a *segment*, which is clustered in the same way. The cluster merges segments in the background, when the disks have room, and `segments` counts them.
- `--cluster-by` with `--append` changes the column. The older rows are then clustered again in the background, as they are after an upgrade or a change in the number of partitions. Until then `clustered_by` is empty, and queries build indexes.
- If clustering fails, for want of disk or of heap for the symbols, the load stores its rows as they came, and the cluster tries again later.
- With `--on-nodes`, a lost node's share is read again, and the load fails if its files have changed.

### Row counts

Queries ignore duplicate rows, and clustering and merging drop them. `datasets --json` gives both counts: `loaded_rows` includes duplicates, and
`rows` does not. Duplicates between segments are counted only in relations of up to 16 million values, and not by `load` itself. For the others
`exact` is false until the segments have been merged, and the table says how many rows were `loaded`, and how many of them are known to have come "again".
To count the distinct rows of any relation, run a query with `.printsize`.

### When nodes fail

Give `--cluster` more than one address. A command asks one node, and moves to the next at once if that node is dead or cut off.
If a node is silent for 0.4 seconds, the command asks another as well, and takes the first answer. Repeating a request never
repeats its effect. Long work, such as a part of a load, stays with a node that shows that it is alive and not sick. In case its connection has died,
it is sent again after a minute, and then at intervals that double.

A command gives up, with exit code 3, after 20 seconds without an answer. Once the cluster has answered, later requests wait 60
seconds. If nothing listens at any of the addresses, the command gives up after 2 seconds.
