# The promises and their evidence, before the check of 0.2

**Overtaken.** [The check of 0.2](check-of-0.2.md) is later.

This is [the list of promises](../../verification/promise-list.md) in its long wording, with the evidence for each verdict as it stood at `1c0a78ae`. The results of the two
checks that it rested on follow it. [The check of 0.2](check-of-0.2.md) came later.

| verdict | meaning |
| --- | --- |
| held | The check tried it, and found nothing wrong. That is not a proof |
| held in part | Likewise, but some of its clauses were not tried. The project's own tests may try them |
| **broken** | The check, a test that is expected to fail, or a known defect shows a case in which it does not hold |

## The five main promises

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P1 | If a query is reported complete, its answer is the fixpoint that one machine would compute, whichever machines crashed, paused or were cut off. | held | Answers and stored relations, compared whole with independent algorithms |
| P2 | A partial answer is never reported complete. A partition may stall a query, or fail it. | held | Answers and stored relations, compared whole with independent algorithms |
| P3 | Input whose load was acknowledged outlives the loss of any one machine. | held | Nothing was lost with empty, old, damaged or rotten disks |
| P4 | A query resumes after a worker's crash, and at most 60 s of the cluster's work is lost. | **broken** | On starved cores, one recovery lost up to 166 s. Known: overload, and more |
| P5 | A crash does not restart a query. Only the lost share of a derived table is made again, within the 60 s of P4. | held in part | No query went back to a sealed stage, and none listed too large a rebuild. Work that is redone inside a stage shows only as time |
| P6 | An unfinished snapshot is labelled: it and its pages have `complete` false, its file is `NAME.partial.csv`, and Python and the console show PARTIAL. | held in part | Snapshots and their pages, through the API and the console |
| P7 | From one snapshot to the next no row disappears, and `min`, `max` and `count` only approach their final values. Crashes, new leaders and other clients make no difference. | held | Each snapshot against the one before it and the fixpoint |

## Stored data

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P8 | Acknowledged loads outlive a power cut to every machine. | held | Eleven power cuts to all nodes, whose file systems lost what had not been synced |
| P9 | Loads, appends and restores are atomic: invisible before the commit, and whole after it. | held | Concurrent reads of the data sets, and of numbered appends |
| P10 | Repeated requests never make a load or an append count twice. In `datasets`, `loaded_rows` adds up the acknowledged loads. Stored pages and backups hold every distinct row, and need not repeat a duplicate. | held | Concurrent reads of the data sets, and of numbered appends |
| P11 | When a commit succeeds, or `load` exits with 0, the rows are synced on two different hosts, which are in different racks if there are racks. So are those of each block or task, unless the load is `repeatable`. On one host, `cluster start`, `cluster status` and `load` warn that there is no redundancy. | held in part | Racks were destroyed while loads went on. Earlier: a power cut just after acknowledgements. Of the three warnings on one host, only the status's was tried |
| P12 | Losing a node does not restart a load. Only the unanswered tasks, or the `lost_splits`, are repeated. | held | A host was destroyed during an upload, and no answered block was sent again. Loads on the nodes outlived a destroyed node, a killed leader, and damaged or deleted blocks |
| P13 | A query sees all appends that were acknowledged before its submission, whatever indexes and views are cached. | held | Answers and stored relations, compared whole with independent algorithms |
| P14 | A running query is not affected by a drop, a replacement or an append. No later query uses an index of rows that were replaced. | held | Answers and stored relations, compared whole with independent algorithms |
| P15 | `--save-as`, with or without `--replace`, is atomic and leaves other relations alone. It has no effect unless the query completes. It is refused if its relations changed or its data set was dropped meanwhile, and the answer can then still be fetched. | held | Concurrent reads of the data sets. Slow replacements ran while their data set was dropped, loaded and derived anew |
| P16 | `drop` and `drop --relation` are atomic and leave other relations alone. Dropping the last relation drops the data set. | held | Concurrent reads of the data sets, and of numbered appends |
| P17 | A loaded or saved data set stays until it is dropped. | held | Concurrent reads of the data sets, while late copies of drops and replacements arrived |
| P18 | An answer is complete only when it can survive one machine's loss. Any node serves it for a week, or until it is dropped. It goes earlier only beyond 1,000 results or the coordinators' share, and never in its first minute. | held in part | A power cut and the loss of a host, as soon as a query was complete. Not the week, nor the limits on results |
| P19 | Loading an existing relation needs `--append`. An append or a declaration may not give a column the name of another stored column. | held in part | A second load, an append with swapped names, and duplicates in a small relation |
| P20 | An uncommitted load is forgotten after 15 idle minutes, and no sooner. An abandoned load leaves nothing behind. | held | A load committed after 880 idle seconds. Another was forgotten, with its files, after 900. An abandoned one left nothing |
| P21 | Clustering, compaction and conversion remove duplicates, change no answer and no version, and survive any fault. | held | Answers and stored relations, compared whole with independent algorithms |
| P22 | In `datasets`, `loaded_rows` counts duplicates, even those that clustering has dropped, and `rows` does not. Where `rows` is not the distinct count, `exact` is false. | held in part | Duplicates in small relations, clustered or not. Not a relation too large to count |
| P23 | No answer changes when a view or an index is dropped or evicted, even while the query runs. | held | Answers and stored relations, compared whole with independent algorithms |
| P24 | Repartitioning loses nothing, and queries run during it. `--partitions` sets the number permanently. | held | From 24 partitions to 204 and back, with a machine destroyed during the copying, a power cut, and queries meanwhile. `--partitions` outlasted its option |
| P25 | A cancellation or a drop frees all its memory and files. | held | Neither files nor memory were left once everything had been dropped |
| P111 | A query that reads a saved relation is refused once an input in the same data set has gained rows or been replaced. A relation that was saved elsewhere stays readable, and is marked stale. | held in part | Queries were refused after appends, under faults. Release 0.1 recorded no inputs, so only appends to their own data set make its saves stale |
| P141 | A refresh gives exactly what running the saved programs again would, and saves all of its results or none. | held | Random programs against the reference evaluator, and simulated clusters under faults |
| P117 | A stored relation is its own index, also after appends, a restore or repartitioning. Its segments are merged in the background. If clustering fails, the load stores its rows as they came. | held in part | Answers were exact across 185 appends under faults. No load was stored unclustered for want of disk, and plans were not examined |
| P118 | A rewrite disturbs no backup, nor a reader of one `version` who asks for a page each minute. Old files go only when every copy of the new ones exists. | held in part | Pages and backups of relations that were appended to or converted. The order of deletion is left to drills |
| P119 | Data sets, answers and backups of formats 2 to 4 are readable at once, and data sets are converted in the background. | held in part | Format 3, with kills after the upgrade and a lost disk: 515 comparisons agreed |

## Requests and replies

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P26 | Every node can answer every request, and none gives a stale answer after a pause, a partition or a start on an old disk. | held | No stale answer was seen, from nodes that were paused, cut off or on wrong folders |
| P27 | A drop, a replacement, a limit, a drain or a commit acts at most once, however late a copy comes. Any other request acts once for the 30 minutes that its id is remembered. | held in part | Requests were abandoned, repeated, left at silent nodes and sent again up to 90 s later. None came after 30 minutes |
| P28 | Except for a 503, a broken connection and silence, a failure is final: the request has not acted, and its copies get the same refusal for 30 minutes. It has a `kind`, a `message`, and the status 400, 401, 403, 404, 409 (in loads), 412, 428 or 500. | held | Requests that were abandoned, repeated, left at silent nodes and sent again later |
| P29 | A valid request that is repeated after each 503 succeeds, despite faults and changes of leader. | held | Every valid request in the record, also at [leaders that were cut off](../bugs/cut-off-leader-reads.md) |
| P30 | Once a query is complete, failed or cancelled, its state, rows and digest never change, at any node or under any leader. | held | Every status and page in the record |
| P31 | Before a query is complete, its status lists no outputs, its pages are refused, and `fetch` exits with 1. The exception is a query that failed only because its save was refused. | held | Every status and page in the record |
| P32 | Pages hold at most 65,536 rows. In any order, from any nodes and in any format, they give each row once, and `rows` in all. The digest is independent of order. | held | Answers and stored relations, compared whole with independent algorithms |
| P33 | A query continues when its client's connection or command ends. | held | Every status and page in the record |
| P34 | `cancel` stops an unended query within a second, also while it is planned or sealed. | held in part | While running and while sealing, in 0.2 s. Not during planning |
| P35 | A query fails only by an evaluation error (with its rule's line), an `.error`, its time limit, its quota (with the relation), a documented limit, a partition, or disks that are too full for it alone. An internal exception, a crash or a pause never fails it. If it is queued, stalled or failed, it gives the reason. | held | Every ending in the record had its cause |
| P36 | A query's newest 16 snapshots are readable for two minutes, and deleted afterwards. Until then they are never "not found", and `unavailable` only while both holders of a part are down. | held in part | Since [a fix](../bugs/newest-snapshot-outlives-its-time.md), sixteen snapshots of a running query were readable at every node after 110 s, and at none after 124 s. [A node without a leader](../bugs/expired-snapshot-and-silent-leader.md) was tried only in unit tests |
| P37 | Simultaneous requests share a snapshot, and a later request gets a newer one. The query runs on meanwhile. A complete query's snapshot is its answer. | held in part | Snapshots and their pages, through the API and the console |
| P38 | The exit codes are 0 for success; 1 for a failed load or a query without an answer; 2 for a bad command, program, input or token, or another's work; 3 for no reply in time. `wait` gives 0 only for a complete query, `status` and `cancel` for any. `--json` prints one object with the documented fields. Only results go to standard output. | held in part | Each exit code. Not the fields of `--json` |
| P39 | A command leaves a dead or cut-off node at once, and tries a second after 0.4 s of silence. It exits with 3 after 20 s, after 60 s for later requests, and after 2 s if nothing listens. | held | Without a quorum a command gave up 20 s after its first connection, also on starved cores, where [its JVM's start](../bugs/late-failures.md) adds 3 to 12 s. Later requests gave up after 60 s, and with no listener it took 2.5 s |
| P40 | `NAME.csv` is always a complete answer with a verified count and digest. No file takes its final name before all checks have passed. | held in part | Fetches by command, TLS and two library programs, under faults |
| P41 | A query lists each crash that it met, and `lost_seconds` covers the whole loss. | **broken** | Crashes were listed. In a long firing the figure was [right to within a second](../bugs/lost-seconds-leaves-out-handovers.md). Known: it [leaves out an outage](../bugs/outage-left-out.md) if the last leader's clock was ahead, and is put right or is gone |
| P112 | A change that destroys something names a version. It gets a 428 without one, and a 412 if its target has changed since. | held in part | Drops, replacements and drains came again as new requests with their old versions, and all were refused. Not the 428 |

## Faults, membership and liveness

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P42 | On three hosts, the loss of one needs no action, and a new query completes within 60 s. On two hosts, it loses no data. | **broken** | No new answer for 103 s, after a pause and a kill of all nodes on starved cores. Otherwise it took under a minute |
| P43 | When the faults stop, stalled queries continue and all queries end: small ones within three minutes. | held | Every query ended |
| P44 | The cluster replaces lost copies by itself, until the status says that every copy exists. A third copy may wait a minute while queries run; a second never waits. | held | The cluster was whole within 53 s whenever the check waited for that |
| P45 | If `under_replicated` is 0 and `degraded` is false, no two hosts' loss costs loaded or saved data, and no one host's loss costs an answer. `degraded` and `accrete_degraded` show every missing copy or vote. | held in part | Two hosts of five were destroyed as soon as the status was whole, or one was destroyed and the other's files overwritten. Not the metric |
| P46 | A node may come back with an unchanged, old, empty or damaged disk. It catches up before voting or answering, and receives its share of the partitions. | held | Every node came back, with old, empty and damaged disks |
| P47 | After each start, a coordinator votes, and shows as `up`, only once it has caught up and heard from both others, or from three of the other four. A rolled-back disk causes no wrong election or commit. | held | Coordinators came back with old, empty and damaged disks, also while the leader was paused |
| P48 | After about 10 s (seven failure timeouts) down or without a vote, a coordinator is replaced by a worker on a host that has none. With no such host, five coordinators become three. It can return as a worker, and `--coordinators` can stay as it is. | held | Lost and drained coordinators were replaced, also across further crashes |
| P49 | If another of three coordinators restarts before that replacement, the cluster waits, until an empty node takes the first one's address, or the operator runs `recover`. | held in part | The cluster went on once the first was back, also with an empty disk. `recover` was tried only after logs were lost |
| P50 | A cluster that has lost half or more of its logs waits. `recover` makes a new cluster from a surviving log, which keeps the data and refuses every earlier token. | held in part | Under load, two logs of three and three of five were deleted, and the latest was recovered. Nothing was lost, and no old token was served. Not the wait, nor an older log |
| P51 | A node whose folder is another cluster's, or ahead of the coordinators', stays out and says why. It deletes nothing, and relays no other cluster's answers. The right folders restore everything. | held | Coordinators on empty folders served nobody, and nothing was deleted. Earlier: old and foreign folders |
| P52 | A rolling restart loses nothing. It need only wait, after each node, for `up` and for no under-replication. | held | Three nodes, once |
| P53 | Nodes start in any order, and `--expect-nodes N` holds work back until N have joined. `cluster start --dir` revives dead nodes on their ports, also with wiped folders, and stops what it launched if it fails. `cluster stop` keeps the data. | held in part | With `--expect-nodes 3`, a cluster that lost a node before its first work went on |
| P54 | A node that joins a busy cluster has its share in about a minute. One that returns owns a partition within 100 s. | **broken** | Every node had partitions at the end of each run. On starved cores, nodes that were back [stayed idle for two minutes](../bugs/partitions-return-late.md) |
| P55 | `drain` works while queries run, and returns when the node holds nothing and can be stopped. `DELETE .../drain`, with its version, reverses it. | held in part | Drained nodes were wiped at once, and nothing was lost. The check found [a stalled drain](../bugs/drain-waits-for-a-long-stage.md), whose reproduction passes on this build |
| P56 | Eviction is immediate if a node refuses connections, and follows the failure timeout (1.5 s, up to four times that) if it is silent. Brief slowness evicts nobody, and a flapping node does not hold up the others. | held in part | Nodes that stutter and links that flap |
| P57 | A node is never killed by a query, a request, a pause, a partition, a full disk or another node's fault. | held in part | No node exited, except as P60 and P66 say. Hostile files are left to `DamagedFilesTest` |
| P58 | Neither a query nor a fetch uses a damaged block of a table or a checkpoint. The node copies the file from another host and checks its other files, and the query continues. Unread files are scrubbed at 4 MiB/s, and all files at a restart. | held in part | Garbage in every file of each node in turn, under fetches, backups and queries, and then another node destroyed. The background check's pace was not measured |
| P59 | If too much is lost, a query stalls and says what is missing. A missing part is never taken for an empty one. | held in part | With both holders of a part cut off, a query stalled and named it |
| P60 | If its folder vanishes, becomes read-only or gives I/O errors, a node logs why and exits with 70, and the others take over. | held | A node exited with 70 when its folder vanished, when it was made immutable, and four times on I/O errors |
| P61 | A leader whose slow disk puts it 4.5 s (three failure timeouts) behind is replaced. | held | A leader whose syncs took 20 s was replaced in 7.1 s |
| P62 | Wrong clocks and jumps of a clock neither fail nor delay anything. | **broken** | Jumps of up to a month, at the leader and elsewhere. They changed which tokens a revocation covered, and [no longer do](../bugs/revocation-by-the-clock.md). Known: a clock that is days ahead [ends a token early](../bugs/token-expires-by-one-clock.md) |
| P63 | A second node (`lock`) or another cluster cannot use a node's folder. One of an unknown format, or with data but no version, is refused and not changed. | held in part | A folder in use, one with data but no version, and an unknown format, which was left unchanged |
| P64 | Nodes of different builds do not join each other, and say so. Data sets, answers and tokens survive an upgrade, and unfinished queries begin again. | held in part | An upgrade from 0.1.0. A node of 0.1.0 is refused, and both sides log the reason. Its own clients are not told. Answers that fill their budget are kept [until new work needs the room](../bugs/upgrade-deletes-answers.md) |
| P65 | A live process answers `/health` with 200, even without a quorum. Without a quorum, `/metrics` and `cluster status` answer within 2 s and name the missing nodes. | held in part | Only `/health` was tried from outside. `MonitoringTest` scrapes with a timeout of 2 s |
| P66 | A step that is stuck is logged at 10 s. Its query fails at 60 s of processor time, and its node exits at 90 s, or after waiting for ten minutes. | held | A step was made to spin. It was logged at 11 s, its query failed at 63, and its node exited at 91. One that waited ended its node at 603 s |
| P113 | With three racks or more, the loss of a rack costs no acknowledged data and no answer, and queries go on. | held | Racks of two hosts were destroyed under load, and a new query completed before they returned |
| P114 | Three or four hosts have three coordinators, and five or more have five. With five, one may restart while another is away. | held | Clusters grew from three hosts to five under load and faults. A new query completed while one coordinator was away and another had restarted |
| P115 | Only `init` and `recover` make a cluster. A node on an empty folder can only join, and one on a copy of a running node's folder stays out. | held in part | With every folder and `founded` emptied, no load was acknowledged. Not a copied folder |
| P120 | A node with hung or fourfold slower processors, disk or link is named as sick in about 5 s, and its work moves. It keeps its files and its vote, and gets work again once it is well. At most a quarter of the nodes lose their work, or one of three. | held in part | Three nodes that ran a tenth of the time cost no answer and no data. The rest is left to drills |
| P121 | `cluster status`, `datasets` and `/metrics` name a relation of which some part is on no node that is up. | held in part | Not tried from outside, only by `MonitoringTest` |

## Memory, disk and sharing

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P67 | A node's process stays within `--memory`, not counting mapped files. | held | At most 424 of 448 MiB, 478 of 512, and 605 of 1,000 |
| P68 | If one partition fits in memory, spilling changes no answer, even across a crash. | held in part | Bits flipped in the stores of running nodes, and nodes whose partitions take turns. Whether any spill was hit is not known |
| P69 | A node stays within `--disk`, and leaves 256 MiB free, or a sixteenth of a small disk. | **broken** | On a disk of 128 MiB, 8 stayed free, and on a larger one 256. `--disk 64M` used 58. Known: a growing log can pass a `--disk` of under 64 GiB |
| P70 | Indexes are evicted first, and then a query that does not fit beside others is queued with a reason. One that cannot fit alone fails within seconds and says what it needs. No other query fails, and no partition moves. | held in part | A query that could not fit failed alone, indexes were evicted first, and no partition moved. It was [tried once more after the last eviction](../bugs/late-failures.md), which took 5 to 7 s, and 23 on starved cores. Large queries that ran together were queued with a reason |
| P71 | On full disks a load fails in about 10 s, and `drop` works. | held | A load whose blocks fitted, but not their clustering, [failed 4 s after its clustering](../decisions/faster-loads.md#full-disks). Others failed [after 10 s](../bugs/late-failures.md). `drop` works, even with no byte left |
| P72 | A node whose small disk is full gives up its partitions, goes on answering, and later regains them, while the cluster continues. At most a quarter of the hosts do that, and never the last two. A coordinator resumes by itself after a full disk. | held in part | One small disk among four, and coordinators whose disks were filled to the last byte. Not the quarter of the hosts |
| P73 | Passing `--time-limit` (24 h by default) or `--quota` fails that query alone, with that reason. An endless recursion is never complete. | held | Endings under faults, a time limit and a quota |
| P74 | Analysts can neither exceed nor set the ceilings. A lower time limit affects running queries immediately, and a lower quota at their next stage. | held in part | The ceilings on time and on quotas. Not a quota lowered under a running query |
| P75 | One analyst cannot exhaust a node or crowd out others. Each may hold two thirds of the running queries (32 to 64), unfinished queries (1,000), open loads (256), connections (1,024), coordinators' memory and heap. Beyond that, queries wait and requests get a 503. | **broken** | The shares of loads, connections and unfinished queries held. Not those of memory: behind an endless large query, another may [wait two hours](../bugs/endless-large-query.md). Known: on starved processors, a request [waits behind a burst of connections](../bugs/burst-of-connections.md) |
| P76 | A program that is too costly in symbols, `match` or planning fails alone, with a remedy. Checking and `explain` take at most 10 s, and planning a stage 60 s. Slow plans delay only each other. | held in part | Hostile programs failed with a remedy, and no honest one failed beside them. A heap that others exhaust is left to `PlanningPoolTest` |
| P77 | These are served, and anything larger gets a 400: a program of 1 MiB and 200,000 tokens, or 8 MiB with its facts (3 MiB at 448M); 2 MiB of JSON; a block of 64 MiB, 2²² rows and 2²³ values; a symbol of 1 MiB; a name or request id of 1,024 characters; nesting of 100; 1,024 alternatives; a row of 8 MiB in a page. | held in part | At and past the limits on a program's size and tokens, nesting, alternatives, names, ids, a symbol and a block's rows |
| P78 | Analysts get equal shares of the workers' time. Eight heavy queries run together, or one each for up to twelve analysts, and the rest show as `queued`. Small queries do not wait for them. | held in part | Of eleven heavy queries eight ran, two analysts got nearly equal shares, and a small query took 0.2 s. Not twelve analysts |
| P122 | A small query has the promises of any other. One that passes a limit starts again in stages within 5 s. Plans are reused, but never answers. | held in part | Lookups were exact and current beside appends, replacements and faults. The 5 s were not timed |

## Security

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P79 | In any state, a node demands a valid token, except for `/health`, `/openapi.yaml` and the console's files. Forged and expired tokens get a 401. | held | Forged tokens, and requests on others' work |
| P80 | Analysts cannot cancel, drop, append to or save into each other's queries, data sets or loads. Nor can they drain nodes, or make or revoke tokens. | held | Forged tokens, and requests on others' work |
| P81 | After a revocation, all nodes refuse the token, or all of that analyst's earlier tokens. A node that was cut off does so when it is back. The analyst's work is kept. | held | No request with a revoked token was served, by nodes that were paused, cut off or restarted |
| P82 | A node needs credentials to start. Off loopback, all connections use TLS 1.3 with the cluster's certificate as the only one trusted. A node listens on `--listen` and nowhere else. | held | Off loopback, a node without credentials refused to start. TLS 1.3 alone, one address and one certificate were accepted |
| P83 | No message is read from a peer that has not proved that it has the secret, even on loopback. | held in part | Another secret and replayed greetings were refused |
| P84 | Programs and requests cannot run code on a node. They read only inside `--allow` and `--backups`, with links resolved, and write only new backups inside `--backups`. | held in part | A used folder, a folder and a link outside `--backups`, and a load outside `--allow` |
| P85 | No program can make `fetch` or `snapshot` write outside OUT. | held in part | An output whose name begins with `../` |
| P86 | Garbage costs only its own connection. Connections without a token cannot displace those with one, and their bodies are discarded. | held in part | Random bytes, and 1,500 idle connections |
| P87 | Without TLS, a node takes only a bound token, which is valid for one process at one address. The command and Python send no request until the node has proved itself. | held in part | A whole token was refused over plain HTTP, and taken over TLS at the same port. Earlier: a bound token was refused by other nodes, and after a restart. Not the proof |
| P88 | The console's link contains no token, and is good for one use within five minutes. The console shows all strings as text. | held | A link held no token, worked once, and lapsed between 285 and 305 s, also on a clock that was put back. Markup was shown as text |
| P116 | A node's folder, a new backup and a local cluster's logs are closed to other users. A monitoring token reads only `/metrics`. | held | The three folders had mode 0700. Three other requests with such a token got a 403 |

## The language

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P89 | The language reference alone decides what a program means, and whether it fails. The plan, the passes, hubs, the cluster's size, `run` or `query`, and the order of a body make no difference. | **broken** | Every program in the record agreed with its reference. Known: a very large rule can fail because of a row that it leaves out |
| P90 | Values have 64 bits, and none is reserved. `-0.0` becomes `0.0`. Floats print in the shortest form that reads back exactly, and functions give the same bits everywhere. | held in part | 62,667 floats read back with the fewest digits. Only one kind of machine. Negative zero was left to random programs |
| P91 | Aggregates treat distinct matches, `_`, empty groups and witnesses as documented. Sums and means are exact until one last rounding, and only an integer sum's total can overflow. Recovery counts nothing twice. | held in part | Sums and means of terms that cancel, against exact fractions, across crashes. Random programs against the reference |
| P92 | Columns marked `min`, `max`, `count` and `union` merge as documented. The compiler refuses any use that is not monotone, and any negation or aggregation that is not stratified. | held in part | Sixteen uses that are not monotone or not stratified were refused. Random programs against the reference |
| P93 | Overflow, division by zero, NaN, too long a symbol, too small a step and a bad argument fail the query, with the rule's name, if and only if the three documented conditions hold. Such a query is never complete. | **broken** | Every program in the record agreed with its reference. Known: a very large rule can fail because of a row that it leaves out |
| P94 | If an `.error` holds, the query fails with the message for one row and a count of the rest. | held | One check with three rows |
| P95 | An error in a program has a place and a remedy, and Soufflé's unsupported features are refused by name. Warnings change neither answers nor exit codes. Other programs agree with Soufflé, except as listed. | held in part | `check`, on a good program and on one unsupported feature |
| P96 | Includes, parameters, components, `.only`, `--use` and several data sets work as documented. `--fact` and `-F` replace stored relations for one query only. | held | Nine queries with includes, parameters, components and two data sets |
| P97 | Each library program computes its documented definition. If a listed assumption does not hold, it fails and names a row. | held in part | Fetches by command, TLS and two library programs, under faults |
| P98 | A generator gives the same rows for the same seed, in files or on the workers. | held in part | One generator, in files and on the workers |

## Files, backups and clients

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P99 | Input is not rounded or wrapped, unless that is asked for. Text, CSV, Parquet and HDF5 are read as documented, and each matching file once. | held in part | A fraction and too large a number in text, and nine values at the edges of HDF5's types |
| P100 | A wrong number of fields, a value out of range, NaN, a null, a bad checksum, a missing or short chunk, or an HDF5 file that was never closed loads nothing. The error gives the file and the place. | held in part | Three bad text files were refused with their places. Parquet and HDF5 are left to tests |
| P101 | Written results read back unchanged: floats bit for bit, and symbols that hold delimiters if the format is `csv`, `rfc4180` or Parquet. In any other format, writing such a symbol is an error. | held in part | 62,667 floats, and awkward symbols in four formats. Not the error |
| P102 | `load --simulation` makes the documented relations and 64-bit ids. `--append` adds only the snapshots that are missing, however often it is run, and refuses those of another run. | held in part | GADGET-4's layout, with ids of 64 bits and repeated appends. Not the refusal |
| P103 | If the nodes' files differ, `load --on-nodes` fails and stores nothing, apart from three cases that release 0.1.0 documented. | held | A small file, and one of 20 MB that differs in one byte |
| P104 | A backup is the data set as of its start, in ordinary Parquet. It survives the loss of a node, and fails if a relation is dropped or replaced first. `backup.json` comes last, and exit code 0 means complete and synced. | held | Backups under faults were restored to the same rows |
| P105 | Backups go only into new or empty folders, and are never overwritten or deleted. | held in part | A used folder, a folder and a link outside `--backups`, and a load outside `--allow` |
| P106 | A cluster of any size restores the same rows. If a file is missing or damaged, nothing is loaded. | held | Restores under faults and on another size of cluster. A missing, short, empty or damaged file loaded nothing |
| P107 | In Python, ids stay whole, NaN and lossy values are refused, digests are checked, and faults are ridden out for 60 s. Every error is an `AccreteError`, and an `InputError` has changed nothing. | held in part | Ids, four kinds of lossy value, a killed node and no cluster |
| P108 | The console shows ids in full, marks snapshots and their downloads as partial, and moves to another node if it loses its own. A new leader costs at most 30 s of plots. | held in part | Ids, marks, the download and the move to another node held, once [a race in the script](../bugs/console-showed-no-snapshot.md) was mended. The plots were not tried |
| P109 | The shell discards entries with errors, and a script exits with the last error's code. `check` is silent about a good program. `demo` and `run` clean up after themselves. | held in part | `check`, on a good program and on one unsupported feature |
| P110 | A release needs neither Java nor root. The systemd unit, the Slurm script and the documents' examples work as shown. | held in part | A release as `nobody`, and the Slurm script with stand-ins for Slurm. The unit was only verified |

## Results on one machine

The last check was seven runs, in which every node was a process of its own. Two used `bin/fault-run`. Five used a second checker, which has its own clients
and algorithms, and gives each node a network namespace. [The journal](check-of-the-safe-defaults.md) has the commits, the seeds and the trials.

**No complete answer was wrong or partial, no acknowledged data was lost, no late change acted, no snapshot went back, no revoked token was served, and no node exited.
Promise 4 was broken on starved processors, and one drain did not end.**

| run | faults | queries | most seconds to a new answer | most `lost_seconds` | complaints |
| --- | --- | --- | --- | --- | --- |
| `bin/fault-run`, with racks and TLS, on starved cores | 15 | 219 | 103 | 166 | 5, with 47 excuses |
| `bin/fault-run`, as `bin/test` runs it but with more rows | 14 | 253 | 9 | 42 | 0, with 7 excuses |
| two hosts of five destroyed, two runs | 27 | 599 | 26 | 42 | 0 |
| racks destroyed, and partitions | 16 | 307 | 31 | 69 | 2 |
| three coordinators, bad disks and `recover` | 45 | 481 | 14 | 17 | 1 |
| growth from three hosts, then most kinds of fault | 43 | 1,059 | 14 | 14 | 1 |
| all | 160 | 2,918 | 103 | 166 | 9 |

A rack was destroyed four times, and two hosts six times. Those six losses took both copies of 12 answers that had not been saved, and the status named them.
`recover` ran five times, and eight hosts were added. The nodes refused all 1,139 changes that came with an old version, 1,193 requests with a revoked token, and 146 with a token from before `recover`.

- **Six complaints are delays that break P4.** Five came while two or three clusters shared four cores. In the sixth, a query that met eight faults reported 69 seconds lost in one recovery.
- **One breaks P55.** A drain [had not ended after 150 seconds](../bugs/drain-waits-for-a-long-stage.md), although no fault fell meanwhile. Its cause is fixed.
- **Two are commands that gave up while no node was listening,** just after every node was killed. That is as documented.

All the excuses were for delays that other faults can explain, so the runs do not show that promise 4 holds for those queries.

The runs tried P1 to P7, P9 to P18, P21, P23, P25 to P33, P35, P42 to P51, P55, P57, P58, P67, P73, P79 to P81, P87, P104, P106 and P111 to P116, or some of their clauses.
Of 62 reproductions of mended bugs, 56 passed, three could not set their cases up, and three were not run.
Data sets had 1.2 million rows at most in the second checker. No run cut the power, filled a disk, changed a clock or upgraded a cluster.

## Results on real machines

Release 0.1.0 was checked once, with the easier checkers of that time, for 25 minutes, on 24 machines of two cores with TLS. Nine nodes had `--memory 448M`, six of them made to take turns, and the rest 2G.
The machines' hosts were shared, and took up to a quarter of their processor time. **19 of the 21 checkers passed. Two failed, and the defects are open.**
No answer was wrong or partial, no load was lost or refused, no snapshot went back, no node exited, and every query ended once the faults stopped.

| | |
| --- | --- |
| faults | 38 |
| ...kills: of one node, of a second during the recovery, of all | 7, 2, 2 |
| ...pauses: of one node, of two coordinators at once | 6, 1 |
| ...two-way, one-way and partial partitions; bad links; clock jumps | 2, 1, 1; 1; 1 |
| ...power cuts: to one machine, to all; machines destroyed and replaced | 1, 1; 2 |
| ...empty, old, corrupt, rotting, slow and full disks | 2, 1, 2, 2, 1, 2 |
| loads, all acknowledged | 375 |
| snapshots read in progress | 856 |
| queries | 985 |
| ...complete and exact (after a recovery) | 722 (175) |
| ...cancelled; failed where there is no answer | 58; 205 |
| seconds that faults added to a query: 90th percentile, worst | 33, 183 |
| seconds from a crash to a new answer: median, 90th percentile, worst | 11, 25, 44 |
| seconds seen recovering: likewise | 0.7, 13, 158 |
| `lost_seconds`: likewise | 3.9, 25, 129 |
| most memory of a node with 448M; with 2G | 412; 1,330 MiB |
| times over a minute that other faults excused | 28 |
| refused snapshots counted as excuses (of a query that had passed its time limit) | 1 |

What failed:

- **`MachinesComeAndGo`: partitions move very slowly while the cluster is never idle.** A drain was given 150 seconds, and had moved none of 9 partitions; after 290 it had moved 3. Other faults fell meanwhile.
  Nodes that come back wait likewise: at one time six owned nothing, and one owned 21 of the 144. All was even 70 seconds after the load began to wind down.
- **`CrashesCostUnderAMinute`, twice.** One query was submitted as the cluster came back from a power cut, and then met two crashes. It took 141 seconds longer than its repeat, and the other faults explain 77.
  It reported 34 lost. The repeat had less company, so the comparison is harsh. Another query took 65 seconds, began during a leader's pause and listed no recovery. It had no undisturbed run to be compared with, so all its time counted.

The 28 excused times belong to heavy queries that met several faults, so this run does not show that promise 4 holds for those. Four disk faults were skipped, since the cluster did not say that it had every copy. Data sets had at most 20 million rows, and
no machine was added beyond the two replacements. The check asks for an hour and 100 faults, and this was less.

[The journal](outside-checks.md) has every run and the bugs that each found. The README lists
[the known defects](../../docs/known-issues.md).
