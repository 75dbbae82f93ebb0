# The journal

One entry for each decision that shaped Accrete: the problem, what was tried, the numbers, and the wrong
guesses. Figures are as measured when the decision was made, often on a busy machine;
[docs/performance.md](../docs/performance.md) has today's. *The design notes* are the study that this project
started from. They are not in this repository, and figures from them are marked as not our own.

| the engine | |
| --- | --- |
| [evaluation](evaluation.md) | No rounds, everything a stage, vectors in place of generated code |
| [scheduling](scheduling.md) | What a worker fires next, and how queries share it |
| [lookups](lookups.md) | What the commonest query costs |
| [small queries](small-queries.md) | Answering a lookup in memory, from a cached plan |
| [hubs](hubs.md) | Keys with millions of rows |
| [termination](termination.md) | Counting waves, and their model in Spin |
| [recovery](recovery.md) | Rewinding, measured against re-deriving and restarting; what an epoch costs an index build |
| [hot loops](hot-loops.md) | Cache misses, the sent-cache, and what compilation costs a first query |
| [spilling](spilling.md) | The memory budget, and partitions that take turns beyond it |
| [the flood](flood.md) | Components by growing cells along an index, and what eight machines showed |
| [broadcast cells](broadcast-cells.md) | Labelling vertices where they lie, and when grouping them is still needed |
| [the deep graph](deep-graph.md) | Components by vertex elimination, and state as large as the input |
| [index building](index-building.md) | Packed runs, sorted as they arrive, and what a first query still pays |
| [runs](runs.md) | The table format: checked cache lines, keys as residuals from a line, and what sorting and probing cost |
| [spilling as runs](spilling-as-runs.md) | Stores that flush runs, and cheaper paging for the rest |
| [arrangements](arrangements.md) | Collected rows as runs, which are also their checkpoint |
| [uncopied tables](uncopied-tables.md) | Derived tables are copied only when it pays, and lost parts are rebuilt |
| [clustering](clustering.md) | A table that is its own index, with blocks staged once; an index with one copy lost to it |
| [faster loads](faster-loads.md) | Sorting a load without temporary runs; its peak on disk; beside DuckDB |
| [when to checkpoint](when-to-checkpoint.md) | By what the loss of a host would cost, and not by age alone |
| [loads as indexes](loads-as-indexes.md) | Every load ends with an index stage; the choice of its key; tiny loads and many symbols |
| [segments](segments.md) | Appends share immutable tables; when they are merged; conversion of older formats |
| [tags](tags.md) | Versions that share tables, through compaction and backups; replacing and dropping snapshots |
| [table descriptors](table-descriptors.md) | A table records how it was derived, so that nothing parses its name |
| [first runs](first-runs.md) | Bytes and packets are the cost on real machines; recomputing an index build; appends |
| [state beside the index](state-beside-the-index.md) | An array for each index key, unpacked columns in lent memory, and recovery by a sweep |
| [passes in hash order](passes-in-hash-order.md) | What a deep recursion spends on eight machines, and relays among 200 nodes |
| [rows by cell](rows-by-cell.md) | Reading an index beyond the page cache by pages, and why no view by cell was built |
| [repair beside a recovery](repair-beside-a-recovery.md) | Third copies wait up to a minute after a loss |
| [cheap hops](cheap-hops.md) | Holding a share of the frontier, in place of a budget of packets |
| [dense ids](dense-ids.md) | Numbering vertices gains a quarter, and costs sixteen queries |
| [compiled rules](compiled-rules.md) | A generated loop is no quicker than vectors |
| [sorted batches](sorted-batches.md) | Sorting a batch saves no bytes |

| the language | |
| --- | --- |
| [front end](front-end.md) | A hand-written parser, and where we depart from Soufflé |
| [one zero](negative-zero.md) | Negative zero becomes zero where values enter and where floats are computed |
| [sums and merged rows](sums-and-merged-rows.md) | A sum takes every row, and a question says when it has merged rows |
| [composition](composition.md) | Includes, parameters and stored relations are linked into one text; assumptions are relations |
| [planner](planner.md) | One stage at a time, join orders, and which indexes to keep |
| [components](components.md) | Uniting links where they lie, in place of propagating labels |
| [optimiser](optimiser.md) | Pure passes, errors that no plan can hide, cyclic joins, replanning, what each pass and policy gains, and the spellings that still cost |
| [plans-without-cliffs](plans-without-cliffs.md) | Range joins, closures and helpers; planning a join again; and why DuckDB is still faster |
| [lineage](lineage.md) | A particle's rows together, counts kept whole, and what a hop costs |
| [counting in slices](counting-in-slices.md) | Partial counts that replay cannot add twice, the hash table behind them, and every other stage of lineage |
| [realistic lineage](realistic-lineage.md) | Its profile, the cliffs of wide and appended universes, and a hash table that read across cache lines |

| the cluster | |
| --- | --- |
| [control plane](control-plane.md) | A leader that decides, and a log that only orders |
| [coordinators](coordinators.md) | Quick elections, and disks that go back in time |
| [replacing coordinators](replacing-coordinators.md) | A worker takes a lost coordinator's place, and nodes find it |
| [cluster identity](cluster-identity.md) | Empty, old and foreign folders; a schema for the log |
| [init and recover](init-and-recover.md) | Only an operator makes a cluster, and each has a secret of its own |
| [growing coordinators](growing-coordinators.md) | Three on three hosts and five on five, spread over racks; why they must also shrink |
| [failure detection](failure-detection.md) | Noticing a lost node without blaming a healthy one |
| [sick nodes](sick-nodes.md) | Finding slow and hung processors, disks and links by speed tests |
| [the status without a quorum](status-without-a-quorum.md) | Naming missing nodes and lost data promptly |
| [one of each](one-of-each.md) | Mechanisms that were switched off, those that were kept, and each module's size |
| [placement](placement.md) | How many partitions, and where their backups go |
| [three-copies](three-copies.md) | Who keeps the third copy of input, how racks and copysets place it, and what it costs |
| [second-reading-of-copies](second-reading-of-copies.md) | What held and what did not when the third copy, the counters and the changed fault tests were checked |
| [storage](storage.md) | Keeping every part on two hosts |
| [checksums](checksums.md) | Verifying what each query reads, block by block |
| [disk space](disk-space.md) | Evicting indexes, queueing queries, and full disks without handovers |
| [repartitioning](repartitioning.md) | A number of partitions that follows the cluster's size |
| [routing](routing.md) | Direct links or two hops |
| [one port](one-port.md) | Peers, consensus and HTTP at one address, and TLS |
| [the pool](pool.md) | One tree of reservations, what `--memory` did not count, and eight heavy queries at once |
| [overload](overload.md) | Where one core goes when the load is too much and nodes keep crashing |
| [scale](scale.md) | What broke on many machines |

| for users | |
| --- | --- |
| [versions](versions.md) | Why a change that destroys something names a version, and what that replaced |
| [recipes](recipes.md) | How saved relations are found to be stale |
| [refresh](refresh.md) | Deleting and rederiving; tombstones; what is kept; why stages, not rows, set its cost |
| [client](client.md) | Riding out a silent node, and starting quickly |
| [release](release.md) | An archive that needs nothing installed, and backups as Parquet |
| [runs on eight machines](eight-machines-with-runs.md) | The run format and the new plans at the density of the main job |
| [eight machines, with fewer passes](eight-machines-with-fewer-passes.md) | Loads, components and losses at the density of the main job, and beyond it |
| [ordered groups](ordered-groups.md) | Limits, ranks, quantiles and sorted outputs from one running total |
| [ordinary files](ordinary-files.md) | What other tools write, what stays ambiguous, and how a simulation's fields are keyed |
| [formats](formats.md) | Fast text, and distrust of HDF5 and Parquet libraries |
| [files as saved](files-as-saved.md) | Line ends, encodings, headers, masks and short files: what is read and what is refused |
| [catalogue assumptions](catalogue-assumptions.md) | Hosts of hosts, links to nothing, and what else the library checks of a catalogue |
| [copies of the input](copies-of-input.md) | Noticing that one machine's file is stale, without reading everything twice |
| [limits](limits.md) | Bounding what one analyst can ask for, and keeping tokens from a dead node's port |
| [notebook and console](notebook-and-console.md) | Rows as blocks, and signing in with no token in the link |

| checking | |
| --- | --- |
| [reference evaluator](reference-evaluator.md) | What answers are compared with, and random programs |
| [simulator](simulator.md) | What it found, and what it took to make it find things |
| [drills](drills.md) | Aiming it at single cases and at promise 4, and what that showed |
| [transcripts](transcripts.md) | The runtime's own tests and coverage, and each module's size before and after the redesign |
| [runs of crashes](runs-of-crashes.md) | Why partitions went unprotected; splitting long ranges; power cuts; what `lost_seconds` overstated |
| [strict checks](strict-checks.md) | Taking back every easing of a test, and mending what then failed |
| [interrupted firings](interrupted-firings.md) | A second attack on marks, cursors, spills and components |
| [check of the safe defaults](check-of-the-safe-defaults.md) | Identities, versions and three copies under faults, and whether the changed tests are as strict |
| [outside checks](outside-checks.md), [and on one machine](checks-on-one-machine.md) | Earlier runs on real machines, and the bugs that they found |
| [workloads](workloads.md) | Synthetic data, and the opponents that run on it |
| [counting resources](counting-resources.md) | Network, disk, processor and hops for each stage and load, and the test that holds them |
| [realistic workloads](realistic-workloads.md) | A universe with a real run's statistics, a graph with many routes, and the baseline on them |
| [raw output](raw-output.md) | Reading what simulation codes write, and what the library checks of its data |
| [the record of a simulation](simulation-record.md) | A data set records its run, and the leader refuses an append from another |
| [missing snapshots](missing-snapshots.md) | The library steps through the snapshots that were loaded, and keeps its cached counts |

| the code | |
| --- | --- |
| [renaming](renaming.md) | Old and new names; earlier entries use the old ones |
| [a newcomer's reading](newcomer.md) | Recovery explained, a pass added and the guides followed, from the repository alone |
| [libraries](libraries.md) | What comes from a library, and why the rest is written by hand |

| records of runs | |
| --- | --- |
| [one machine](performance-runs.md) | Earlier builds against each other, one thread, DuckDB and Spark |
| [many machines](scale-runs.md) | 200 machines and 1,000 nodes |
| [sharing](sharing-runs.md) | Hubs, little memory, forty analysts and lookups |

## Bugs

[What the fixes cost](cost-of-the-fixes.md) the main job is measured for all of them together.

One entry for each bug: how it showed, its cause, the fix and its cost, and the test that shows it. A bug that is open or partly fixed has a test that is
expected to fail, unless its row says otherwise. [Other findings](#findings-with-no-entry-of-their-own) follow.

| bug | state |
| --- | --- |
| **The coordinators' log and drains** | |
| [a leader that was cut off answered from the past](bug-cut-off-leader-reads.md) | fixed |
| [a coordinator caught up, and still believed in the former coordinators](bug-forgotten-configuration.md) | fixed |
| [a snapshot made a coordinator forget a replacement](bug-snapshot-undoes-replacement.md) | fixed |
| [a snapshot's chunk could change the folder of a log that had been opened again](bug-chunk-outlives-its-log.md) | fixed |
| [A replacement of a coordinator never ended, and blocked every later one](bug-replacement-never-ends.md) | fixed |
| [a log that could not be read once was deleted](bug-unreadable-log-is-deleted.md) | fixed |
| [a few failed opens destroyed the log](bug-failed-opens-destroy-the-log.md) | fixed |
| [crashes during a replacement left no leader for good](bug-no-leader-after-a-replacement.md) | fixed |
| [an election on a full disk ended a coordinator, and cost its log](bug-election-on-a-full-disk.md) | fixed |
| [a replaced coordinator exited when it returned](bug-replaced-coordinator-exits.md) | fixed; the race itself has no test |
| [a replaced coordinator warned that its log was out of use](bug-replaced-coordinator-warns.md) | fixed |
| [a torn entry stopped the only coordinator for good](bug-torn-entry-stops-a-lone-coordinator.md) | fixed |
| [a rotten snapshot stopped replacements, and filled disks](bug-rotten-snapshot-fills-disks.md) | fixed |
| [a power cut emptied the snapshots that coordinators were sent](bug-received-snapshot-is-not-synced.md) | fixed |
| [a former coordinator spliced an abandoned history into the log](bug-abandoned-log-is-spliced-in.md) | fixed |
| [`drain` said that a coordinator could be stopped](bug-drained-coordinator-still-votes.md) | fixed |
| [five seconds of silence undid a drain](bug-silence-undoes-a-drain.md) | fixed |
| [one failed `stat` deleted the newest entries of a log](bug-failed-stat-deletes-a-segment.md) | fixed |
| [a coordinator on an old disk never caught up](bug-old-disk-never-catches-up.md) | fixed |
| [one bad bit in the list of coordinators left no leader](bug-rotten-list-of-coordinators.md) | fixed |
| [a successor that died blocked every replacement on a busy cluster](bug-dead-successor-blocks-replacements.md) | fixed |
| [one lost machine stalled a cluster whose coordinator was being drained](bug-loss-during-a-drain.md) | fixed |
| [one bad bit could make a coordinator forget who the coordinators are](bug-rotten-configuration-index.md) | fixed |
| [a drained coordinator kept using a processor](bug-drained-coordinator-stays-busy.md) | fixed |
| [the status's JSON did not say that the coordinators share a host](bug-status-omits-shared-host.md) | fixed |
| [`recover` could lose a cluster, or choose the wrong log](bug-recover-loses-a-log.md) | fixed |
| [a cluster that had grown still died with its first machine](bug-grown-cluster-has-one-coordinator.md) | fixed |
| [a moment's delay let slow followers depose a healthy leader](bug-late-status-deposes-leader.md) | fixed |
| [coordinators that all had new addresses waited, with no way forward](bug-new-addresses.md) | they still wait, and the guide has a procedure |
| [a change of coordinators was reported before it was committed](bug-change-reported-before-its-commit.md) | fixed |
| [with one of three coordinators away, a restart of another stalls the cluster](bug-restart-needs-every-coordinator.md) | a limit on three or four hosts |
| [if every disk that holds a decision is rolled back, it is forgotten](bug-every-copy-of-an-entry-rolled-back.md) | the cluster now refuses to go on; nothing can bring the decision back |
| [in a cluster on two hosts, a decision could be on one host only](bug-decision-on-one-host.md) | fixed; the wait that follows is a limit, which `recover` ends |
| **Parts, disks and the cluster's history** | |
| [A passing read error deleted the last copy of a part](bug-passing-read-error.md) | fixed |
| [a node warned that a part was unusable when it had just deleted it](bug-deleted-part-found-again.md) | fixed |
| [One bad bit in each copy deleted both](bug-both-copies-damaged.md) | fixed |
| [A file whose fsync had failed counted as a copy](bug-failed-fsync.md) | fixed |
| [Unread rot and one lost machine lost a data set](bug-unread-rot.md) | fixed by a third copy |
| [Every copy moved into one rack, and the status was whole](bug-copies-in-one-rack.md) | fixed |
| [A drain waited for the end of a long stage](bug-drain-waits-for-a-cold-replica.md) | fixed |
| [Parity on a bad page was never replaced](bug-unreadable-parity.md) | fixed |
| [An unwritable folder was taken for a full disk](bug-unwritable-folder.md) | fixed |
| [A node took more than `--disk`](bug-disk-limit.md) | fixed for limits of 64 GiB or more; under a smaller one a log can outgrow its margin |
| [The parity of a vanished file stayed until a restart](bug-parity-takes-room.md) | fixed |
| [Mending had never met other faults](bug-mending-under-faults.md) | not a bug |
| [Without TLS, a flipped bit could drop another data set or deliver another query's rows](bug-unchecked-http.md) | fixed |
| [A disk that kept damaging spills made a query recover for ever](bug-disk-keeps-damaging.md) | fixed |
| [Four limits of disks and partitions that break no promise](bug-limits-of-space-and-partitions.md) | not a bug |
| [Coordinators on old folders answered, and acknowledged loads](bug-old-coordinators.md) | fixed, unless every machine that runs is restored whole, for which no fix is possible |
| [After a restart of everything, coordinators did not wait for a worker after all](bug-silent-workers-vouch.md) | fixed |
| [A worker with an empty folder vouched for old coordinators](bug-emptied-worker-vouches.md) | fixed |
| [A backup that lacked `last-seen` counted as the operator's consent](bug-backup-without-last-seen.md) | fixed |
| [A crash at a start could pass for that consent](bug-crash-passes-for-consent.md) | fixed |
| [Only the elected coordinator explained a refusal of old folders](bug-refusal-unexplained.md) | fixed |
| [Coordinators served from the folders that a restore had given up](bug-abandoned-folders-return.md) | fixed |
| [Credentials on a hung file system went unreported, and kept a coordinator from stopping](bug-record-hangs.md) | fixed |
| [Founders on empty folders acknowledged loads into a second cluster](bug-second-cluster.md) | fixed |
| [A load could be acknowledged before any node had recorded seeing it](bug-last-seen-is-late.md) | fixed |
| [A node that had been away for 256 terms was let in unchecked](bug-away-for-many-terms.md) | fixed |
| [The name of a new node's folder was never synced](bug-data-folder-not-synced.md) | fixed |
| [Coordinators on wrong folders served clients before a slow node could object](bug-slow-objection.md) | fixed |
| [Coordinators on wrong folders told a revoked token the status](bug-revoked-token-on-wrong-folders.md) | fixed |
| [A damaged `last-seen` let old coordinators delete newer tables](bug-damaged-last-seen.md) | fixed |
| [After a restore, a query took another query's checkpoints](bug-stale-checkpoints.md) | fixed |
| [Repartitioning deleted the table of an empty clustered relation](bug-empty-clustered-relation.md) | fixed |
| [`--partitions` was not fixed for good](bug-fixed-partitions.md) | fixed |
| [A power cut to all lost an index, and the stage that read it](bug-unsynced-indexes.md) | fixed |
| [A block's checksum could miss a few flipped bits](bug-block-checksum.md) | fixed |
| [A repartition that was too long for the log deposed each leader](bug-large-repartition.md) | fixed |
| **Requests, tokens and connections** | |
| [Off loopback, a node made new credentials instead of refusing to start](bug-node-makes-credentials.md) | fixed |
| [python gave up on a task that took over a minute](bug-python-gives-up-on-long-tasks.md) | fixed |
| [a power cut emptied a new key and certificate](bug-tls-files-not-synced.md) | fixed |
| [the sign-in code was in a process's arguments](bug-sign-in-code-in-arguments.md) | fixed |
| [a listener on a dead node's port could forge answers](bug-forged-answers-on-loopback.md) | fixed |
| [every user of a machine could read its tables](bug-readable-folders.md) | fixed |
| [the console ran something other than what it showed](bug-console-ran-something-else.md) | fixed |
| [clients sent the whole token to an impostor](bug-token-sent-to-an-impostor.md) | fixed |
| [whoever listened on a dead node's port could act as a node](bug-peer-secret-replayed.md) | fixed |
| [a stranger ended nodes with pipelined headers](bug-stranger-fills-the-heap.md) | fixed |
| [one analyst took every place for loads](bug-one-analyst-takes-every-load-slot.md) | fixed |
| [one analyst's long polls filled the leader](bug-long-polls-fill-the-leader.md) | fixed |
| [on starved processors, a request waits behind another's burst of connections](bug-burst-of-connections.md) | partly fixed |
| [one analyst's receipts shut everybody out](bug-receipts-shut-everyone-out.md) | fixed |
| [a revoked token worked at a node that had been away](bug-revoked-token-at-a-stale-node.md) | fixed |
| [a failed load forgot why](bug-failed-load-forgets-why.md) | fixed |
| [a commit that had succeeded was said to have failed](bug-commit-forgotten-early.md) | fixed |
| [copies of requests that had acted were told that they had failed](bug-copies-told-they-failed.md) | fixed |
| [an upgrade deleted answers](bug-upgrade-deletes-answers.md) | fixed |
| [`revoke --analyst` missed tokens that were made at a node whose clock was ahead](bug-revocation-by-the-clock.md) | fixed |
| [late copies of `limits`, `revoke` and `drain` acted again](bug-late-limits-and-drains.md) | fixed |
| [a drop acted again after a pause of half an hour](bug-request-outlives-its-receipt.md) | fixed |
| [a drop that was sent again after half an hour deleted a later load](bug-drop-repeated-much-later.md) | fixed |
| [a refused drop deleted a later load](bug-refused-drop-acts-later.md) | fixed |
| [an impostor kept a connection, and relayed it to the restarted node](bug-connection-kept-across-a-restart.md) | fixed |
| [a console's link outlived its five minutes](bug-sign-in-clock.md) | fixed |
| [a request with no id, held by a proxy, acts late](bug-request-without-an-id.md) | fixed for every change that destroys something |
| [a revoked token could still list queries, and read metrics](bug-revoked-token-on-exempt-routes.md) | fixed |
| **The replicated state and fair shares** | |
| [The newest snapshot could be read after its two minutes](bug-newest-snapshot-outlives-its-time.md) | fixed |
| [An expired snapshot was served while the leader was slow or silent](bug-expired-snapshot-and-silent-leader.md) | fixed |
| [the replicated state outgrew its snapshot, and the cluster never started again](bug-state-outgrows-snapshot.md) | fixed |
| [a decision that was too long for the log, or a state that was too long for a frame, ended each leader](bug-large-log-entries.md) | fixed |
| [long reasons and names made replies that ended the leader](bug-long-replies.md) | fixed |
| [one query with a long constant in many rules ended every leader](bug-large-plan.md) | fixed |
| [one analyst's queries deleted another's answers](bug-others-queries-delete-answers.md) | fixed |
| [a dozen snapshots, or a dozen running queries, ended a coordinator](bug-samples-fill-coordinators.md) | fixed |
| [snapshots filled the disks, and the query was failed for it](bug-snapshots-fill-disks.md) | fixed |
| [one analyst could fill the disks](bug-one-analyst-fills-disks.md) | fixed |
| [a lookup waited behind another analyst's endless stage](bug-lookup-behind-index-build.md) | fixed |
| [a program of 14,000 short rules ended nodes](bug-many-small-rules.md) | fixed |
| [plans of generated data filled the heap](bug-generator-plans.md) | fixed |
| [one ordinary load slowed every query](bug-uncountable-relation.md) | fixed |
| [an endless large query held up other analysts' large queries](bug-endless-large-query.md) | fixed |
| [the leader's planner had no bound on its heap](bug-planner-heap.md) | fixed |
| [a small query failed because another's plan filled the heap](bug-plan-fails-beside-a-greedy-one.md) | fixed by [a second fix](bug-honest-plan-fails.md), but for one case that Java cannot tell from a greedy plan |
| [a greedy plan in a nearly full heap started again for ever](bug-greedy-plan-never-blamed.md) | fixed |
| [small queries of a relation with 900 appends failed for want of heap](bug-many-appends-fill-the-heap.md) | fixed |
| [a node with little memory joined, and answers were deleted](bug-small-node-deletes-answers.md) | fixed |
| [one analyst's large replies broke the leader's links](bug-large-replies-break-links.md) | fixed |
| [control characters made a listing larger than its reservation](bug-escapes-swell-listings.md) | fixed |
| [another analyst's snapshot kept a stage on a poor plan](bug-outsiders-snapshot-pins-a-plan.md) | fixed |
| [a snapshot could have shown two values for one key](bug-snapshot-of-a-copied-count.md) | fixed |
| **The compiler and the planner** | |
| [a second query split the first one's components](bug-components-over-a-rebuilt-view.md) | fixed |
| [each append started a running components query again](bug-appends-restart-a-query.md) | fixed |
| [a table that had left the cache was neither evicted nor waited for](bug-held-tables-outside-the-cache.md) | fixed |
| [a recursion that needed over 1,000 indexes built them for ever](bug-thousand-indexes.md) | fixed |
| [a plain join was planned again for ever](bug-join-planned-for-ever.md) | fixed |
| [a relation called `after` made a query run for ever](bug-relation-named-after.md) | fixed |
| [a rule with two equations such as `x = x + 1` could not be planned](bug-equations-that-cancel.md) | fixed |
| [a test on a path's length was dropped](bug-false-bound-on-path-lengths.md) | fixed |
| [a witness inside a `sum` or `count` counted rows twice](bug-witness-doubles-a-sum.md) | fixed |
| [a variable that `=` binds was taken for a witness](bug-group-taken-for-a-witness.md) | fixed |
| [a witness hid an error inside its aggregate](bug-error-hidden-by-a-witness.md) | fixed |
| [an error in the group of a `count` or `sum` was hidden](bug-error-hidden-in-a-count-group.md) | fixed |
| [`remove-unused-columns` hid an overflow inside a recursion](bug-error-hidden-by-an-unused-column.md) | fixed |
| [`match-components` left a failing relation underived](bug-error-hidden-by-components.md) | fixed |
| [a long formula failed for a row that its rule leaves out](bug-guarded-formula-fails.md) | partly fixed |
| [a recursive rule with eleven counts was refused](bug-many-counts-in-a-recursion.md) | fixed |
| [each round of a recursion derived its aggregates' inputs again](bug-inputs-derived-in-each-round.md) | fixed |
| [`.override` took out the rules of an instance inside the base](bug-override-reaches-into-instances.md) | fixed |
| [some passes were trusted not to hide errors](bug-exempt-passes.md) | narrowed, proved and tested; no hidden error was found |
| [`views` counted every copy of a row, and `load` gave a bound for a known count](bug-row-counts-in-listings.md) | fixed |
| [a lost node's joins and bytes dropped out of a query's totals](bug-lost-nodes-usage.md) | fixed, but for work that no surviving node had heard of |
| [the time left was too low](bug-time-left-too-low.md) | fixed |
| [an `.input` of a stored relation was ignored](bug-input-ignored.md) | fixed |
| [the message of an `.error` sometimes had no values](bug-assertion-without-values.md) | fixed |
| [a `number` took the type of its context](bug-types-from-context.md) | fixed |
| [`range(-0.0, 0.0)` was empty](bug-range-between-zeros.md) | fixed |
| [one pattern stopped every node](bug-pattern-never-compiles.md) | fixed |
| [a valid pattern was refused](bug-pattern-escape-refused.md) | fixed |
| [a pattern hid its repeats in what looked like a class](bug-repeats-hidden-in-a-class.md) | fixed |
| [whether a `match` passed its bound depended on the plan](bug-costly-match-depends-on-the-plan.md) | fixed |
| [checking a program ignored its time limit](bug-checking-ignores-its-limit.md) | fixed |
| [included programs merged their relations of one name](bug-included-programs-merge.md) | fixed |
| [`.only` dropped checks of the data that was read](bug-only-drops-checks.md) | fixed |
| [`--only` added to a program's `.only`](bug-only-option-adds.md) | fixed |
| **Stores, spills and memory** | |
| [One crash split components that have self-loops](bug-self-loops-split-components.md) | fixed |
| [A sum of over 2^31 values wrapped round](bug-sum-of-billions-wraps.md) | fixed |
| [A damaged spill gave a wrong answer, and an unreadable one failed the query](bug-damaged-spills.md) | fixed |
| [Many relations in many partitions outgrew `--memory`](bug-small-blocks-pass-the-memory-bound.md) | fixed |
| [Keys that were chosen to collide stalled workers, loads and the leader](bug-colliding-keys.md) | fixed |
| [One long symbol in many rows failed a query](bug-one-long-symbol.md) | fixed |
| [On a slow disk, partitions that took turns recovered from "a message was lost" for ever](bug-turns-on-a-slow-disk.md) | fixed |
| [An inbox that overflowed to a slow disk could hold up heartbeats](bug-inbox-holds-up-heartbeats.md) | fixed |
| [A stage was overdue too early, and stopped being so](bug-overdue-stages.md) | fixed |
| [Without TLS, frames and loaded blocks had only TCP's checksum](bug-unchecked-frames.md) | fixed |
| [A stage was given up although the holders of its input were back in two seconds](bug-stage-given-up-at-once.md) | fixed |
| **Recovery** | |
| [a crash repeated all of a long firing](bug-long-firing-redone.md) | fixed |
| [`lost_seconds` left out an interrupted firing](bug-lost-seconds-understated.md) | fixed |
| [parked rows were never freed](bug-parked-rows.md) | fixed |
| [inboxes and send buffers could exhaust a node's heap](bug-buffers-outside-the-budget.md) | fixed |
| [the watchdog had never met a real stuck thread](bug-watchdog-untested.md) | fixed |
| [an owner and its backup that restarted together lost the whole stage](bug-both-holders-restarted.md) | fixed |
| [nodes that returned were given other partitions than before](bug-another-even-placement.md) | fixed |
| [handovers waited for checkpoints that never came](bug-handovers-starved.md) | fixed |
| [a crash in a long index build costs over a minute](bug-crash-in-an-index-build.md) | fixed |
| [handovers waited for fixed times, whatever they would gain](bug-handover-waits.md) | fixed |
| [a handover that had waited long could begin a stage of minutes again](bug-handover-undoes-minutes.md) | fixed |
| [a slow leader evicted every other node](bug-slow-leader-evicts-everyone.md) | fixed |
| [a node whose disk had been full stayed idle for the rest of a query](bug-idle-after-a-full-disk.md) | fixed |
| [`lost_seconds` left out handovers, unsaved work and long outages](bug-lost-seconds-leaves-out-handovers.md) | fixed; what seemed missing after one long firing was the pace of the processes |
| [a crash in components slowed the later stages, unreported](bug-restored-parents-are-worse.md) | fixed |
| [small queries reported over a minute lost after every node had been killed](bug-invented-outage.md) | fixed |
| [`lost_seconds` left out an outage if a wall clock was far off](bug-outage-left-out.md) | fixed, unless the former leader's clock was wrong and no longer shows it |
| [with racks, a drain can wait for a long stage to end](bug-drain-waits-for-a-long-stage.md) | fixed |
| [a node that is back can own nothing for over 100 seconds](bug-partitions-return-late.md) | partly fixed |
| [the loss of a node sent a query back to the queue](bug-lost-node-requeues-a-query.md) | fixed |
| [a new leader gave up a long recursion](bug-new-leader-replans.md) | fixed |
| [undoing a drain changed owners without an epoch](bug-owners-changed-within-an-epoch.md) | fixed |
| [one lost batch stopped all checkpoints](bug-vanished-batch.md) | fixed |
| [a node that kept pausing was never evicted](bug-stuttering-node.md) | fixed |
| [a single pass went without checkpoints on a hopeful forecast](bug-checkpoint-forecast.md) | fixed |
| [half a minute after any epoch, no lost checkpoint was looked for](bug-epoch-forgets-what-was-saved.md) | fixed |
| [after a crash as links sealed, some partitions were never saved again](bug-sealed-links-lose-their-backup.md) | fixed |
| [a long firing's marks grew with the number of rules](bug-marks-repeat-the-fact.md) | fixed |
| [work went on unsaved while a backup refused checkpoints](bug-refusing-backup.md) | fixed |
| [a new leader evicted an index that a running query needed](bug-new-leader-evicts.md) | fixed |
| [a sealed table was dropped while its holders restarted](bug-sealed-table-not-awaited.md) | fixed |
| [two disks that are lost at once cost the whole stage](bug-two-disks-lost-at-once.md) | impossible with two copies |
| [a run of crashes costs over a minute each when state is spilled](bug-crashes-with-spilled-state.md) | partly fixed |
| [crashes cost over a minute when memory or processors are short](bug-crashes-under-overload.md) | partly fixed; each case has its own entry |
| [a crash could fail a query that holds many symbols](bug-inherited-symbols.md) | fixed |
| [a checkpoint that had lost a few seconds cost the whole stage](bug-discarded-rows.md) | fixed |
| [vectors that were given up made a query 96 seconds late](bug-node-away-for-minutes.md) | fixed |
| [a few ambushed seeds miss the deadline](bug-slow-ambushed-seeds.md) | traced to heavy programs, and not to recovery; the known seeds now pass |
| [a crash costs over a minute on starved processors](bug-starved-processors.md), where small queries once lost 84 s | partly fixed |
| [two drills miss promise 4 by a second](bug-handovers-between-crashes.md) | fixed |
| **Backups and the nodes' files** | |
| [an analyst overwrote another's finished backup](bug-backup-overwritten.md) | fixed |
| [a link with the name of a backup's marker emptied any file](bug-backup-marker-link.md) | fixed |
| [a backup's entry in its parent folder was not synced](bug-backup-not-synced.md) | fixed |
| [a backup could not be restored because of a column's name](bug-restore-column-names.md) | fixed |
| [reading Parquet ended nodes, and called sound backups damaged](bug-parquet-heap.md) | fixed |
| [a backup of many files could not be committed](bug-backup-of-many-files.md) | fixed |
| [a load read the cluster's secret through a swapped link](bug-swapped-link.md) | fixed |
| [a link into another mount namespace passed the check of `--allow`](bug-link-into-another-namespace.md) | fixed |
| [with `--on-nodes`, a file's name came from a link's target](bug-names-from-link-target.md) | fixed |
| [a file that changed during its load gave a mixture](bug-file-changed-during-load.md) | fixed |
| [nodes mixed copies of a file that differed between the samples](bug-copies-differ-between-samples.md) | fixed |
| [a large data set was backed up, and its restore passed a limit](bug-restore-too-large.md) | fixed |
| [a row with more than 8 MiB of symbols could not be backed up](bug-backup-row-too-wide.md) | fixed |
| [dropping a relation fails a backup that is under way](bug-drop-fails-backup.md) | not a bug |
| [any analyst could fill the file system of `--backups`](bug-backups-fill-their-disk.md) | fixed |
| [each task of a load on the nodes looked at every file](bug-many-files-quadratic.md) | fixed |
| [lengths inside a Parquet page, or in HDF5's metadata, were trusted](bug-lengths-are-trusted.md) | fixed |
| [a data set with over 8 MiB of names could not be restored](bug-restore-many-names.md) | fixed |
| **Files, clients and the rule library** | |
| [Files in HDF5 2.0's own format were refused](bug-hdf5-version-2.md) | fixed |
| [A load on the nodes left out rows that only the planning node lacked](bug-planning-node-lacks-a-file.md) | fixed |
| [A load left out a snapshot that only the planning node lacked](bug-planning-node-lacks-a-snapshot.md) | fixed |
| [An append added nothing when only the planning node lacked the new snapshots](bug-append-of-nothing.md) | fixed |
| [A load with thousands of missing inputs made tasks too large to send](bug-check-too-large-to-send.md) | fixed |
| [Parquet with Hadoop's LZ4 was called damaged](bug-hadoop-lz4.md) | fixed |
| [A stripped snapshot was loaded with its order unchecked](bug-stripped-snapshot.md) | fixed; impossible for made-up files |
| [The console did not notice flipped bits on plain HTTP](bug-console-unchecked-http.md) | fixed |
| [The console seemed to show no marked snapshot](bug-console-showed-no-snapshot.md) | not a bug: a race in the checking script |
| [Reading wide HDF5 on a node ended the node](bug-hdf5-heap.md) | fixed |
| [Bit shuffle with LZ4 gave wrong values](bug-bit-shuffle-last-block.md) | fixed |
| [HDF5 files with addresses of four bytes were refused](bug-narrow-hdf5-addresses.md) | fixed |
| [a flipped bit in an HDF5 heap went unnoticed](bug-hdf5-heap-unchecked.md) | fixed |
| [an HDF5 attribute of unusual precision was misread](bug-hdf5-attribute-precision.md) | fixed |
| [A valid HDF5 compound of many members was refused](bug-wide-compound-refused.md) | fixed |
| [An HDF5 compound with an opaque member was called damaged](bug-opaque-member.md) | fixed |
| [A load took minutes to report that the cluster had failed](bug-load-fails-slowly.md) | fixed |
| [The smallest floats printed with a digit too many](bug-tiny-floats.md) | fixed |
| [`gadget4-trees` gave other trees than GADGET-4 for several particle types](bug-gadget4-several-types.md) | fixed |
| [`lineage` missed a repeated halo id](bug-lineage-repeated-id.md) | fixed |
| [A tie in merit was broken by rounding](bug-merit-tie.md) | fixed |
| [Planning the load of 900 snapshots filled the heap](bug-many-snapshots-fill-the-heap.md) | fixed |
| [`mergers` compared total masses in a run with stars](bug-mergers-without-stellar.md) | fixed |
| [Two runs in one folder were loaded as one](bug-two-runs-mixed.md) | fixed |
| [A snapshot that was not in group order was cut into haloes](bug-unordered-snapshot.md) | fixed |
| [`--types` could not load a snapshot from which other types were left out](bug-order-check-needs-every-type.md) | fixed |
| [Python dropped a whole data set for an empty relation name](bug-python-empty-name.md) | fixed |
| [Python loaded masked values, and rounded long doubles](bug-python-masked-values.md) | fixed |
| [Python gave `z` the values of `Z`](bug-python-wrong-column.md) | fixed |
| [Python loaded labels in place of values](bug-python-loads-labels.md) | fixed |
| [Fetching someone else's query could overwrite any file in or beside the folder](bug-fetch-chooses-files.md) | fixed |
| [With no locale, arguments were changed](bug-arguments-without-locale.md) | fixed |
| [Printing to a full disk exited 0](bug-lost-standard-output.md) | fixed |
| [A power cut emptied a fetched answer](bug-unsynced-output.md) | fixed |
| [Text pages of the API changed symbols](bug-text-page-symbols.md) | fixed |
| [Dropping a relation hid that trees were out of date, or locked them](bug-drops-and-stale-relations.md) | fixed |
| [A download of a stored relation lost rows, or mixed two versions](bug-stored-pages.md) | fixed |
| [The console's downloads changed symbols](bug-download-symbols.md) | fixed |
| [`run` and `query` disagreed about a relation with both a file and a `--fact`](bug-fact-and-file.md) | fixed |
| [Python changed the values of parameters](bug-python-parameters.md) | fixed |
| [Python took named tuples by position](bug-python-named-tuples.md) | fixed |
| [Python's `load_files` read files by the wrong schema](bug-python-schema-includes.md) | fixed |
| [The API ignored a misspelt field of a submission](bug-unknown-submission-field.md) | fixed |
| [The shell kept rules that were commented out](bug-shell-blank-line-in-comment.md) | fixed |
| [the shell kept other rules than it was given](bug-shell-loses-statements.md) | fixed |
| [Some symbols did not read back from text](bug-text-read-back.md) | fixed |
| [A misspelt option of an input was ignored](bug-unknown-input-option.md) | fixed |
| [A misspelt option of an output was ignored](bug-unknown-output-option.md) | fixed |
| [Stars and velocities were loaded for only some snapshots](bug-stars-of-some-snapshots.md) | fixed |
| [An HDF5 file was loaded while it was half written](bug-unfinished-hdf5.md) | fixed |
| [Stripped files gave stars no mass, and appends left relations with only some snapshots](bug-made-up-stellar-masses.md) | fixed |
| [Appends mixed particle types and kinds of halo, and wind cells counted as stars](bug-mixed-appends.md) | fixed |
| [Masks in text, numbered names, joined files, unknown ids and a repeated id went unnoticed](bug-unseen-relatives.md) | fixed |
| [A full disk left old and new outputs side by side, and `-q` hid a relation that was left out](bug-outputs-replaced-in-part.md) | fixed |
| [two outputs that named one file in two ways overwrote each other](bug-outputs-share-a-file.md) | fixed |
| [The command hung when one connection died silently](bug-silent-connection-hangs-command.md) | fixed |
| [Names of columns and files were matched too loosely](bug-loose-names-in-files.md) | fixed |
| [A header that begins with `#` shifted the columns, or cost the first row](bug-commented-header.md) | fixed |
| [Files that were missing from an input were left out](bug-missing-input-files.md) | fixed |
| [A quoted line break in a large file made a row up](bug-quoted-line-break.md) | fixed |
| [Damage in a gzip file dropped the rest of it](bug-gzip-members.md) | fixed |
| [An HDF5 dataset of a named type was refused](bug-hdf5-named-type.md) | fixed |
| [HDF5 strings lost every byte above 127](bug-hdf5-strings.md) | fixed |
| [HDF5 chunks that skipped a filter, or were never written, gave garbage](bug-hdf5-skipped-filters.md) | fixed |
| [A resizable HDF5 dataset was read as other values](bug-hdf5-growing-dataset.md) | fixed |
| **The checks** | |
| [Work could fail for a shortage that had ended long before](bug-late-failure-after-a-shortage.md) | fixed |
| [The simulator took further cuts of a join for a restart](bug-cuts-taken-for-a-restart.md) | fixed |
| [Four failures came late on a starved machine](bug-late-failures.md) | three deadlines are fixed; the rest was the command's start, and work |
| [`bin/fault-run` could kill a process that was not a node](bug-fault-run-kills-a-stale-pid.md) | fixed |
| [Nine doctored records passed every outside checker](bug-checkers-pass-doctored-records.md) | fixed |
| [The simulator excused too much, and could not see a restart](bug-simulator-excuses.md) | fixed |
| [The checkers still excused more than the promises allow](bug-checkers-excuses-reviewed.md) | fixed |
| [A restored data set is unreadable after its holders restart](bug-unreadable-after-two-restarts.md) | fixed |
| [A small query failed because the leader's heap was full](bug-honest-plan-fails.md) | fixed |
| [A new cluster waited for a node that had joined and died](bug-expected-node-lost.md) | fixed |
| [More than eight heavy queries ran at once](bug-more-than-eight-heavy-queries.md) | fixed |
| [A load kept blocks from a file that then failed its check](bug-blocks-stored-before-their-check.md) | fixed |
| [`match` took all bytes that are not UTF-8 for the same](bug-match-confuses-bytes.md) | fixed |
| [`cluster drain` called a node drained that was not](bug-waived-node-called-drained.md) | fixed |
| [A drained node that kept running prevented repartitioning](bug-drained-node-blocks-repartitioning.md) | fixed |
| [A token expires by the clock of the node that is asked](bug-token-expires-by-one-clock.md) | open |
| [Suspended queries went ahead of other analysts' queued ones](bug-suspended-queries-jump-the-queue.md) | fixed |
| [A query's time in the queue was charged to a crash](bug-queue-charged-to-a-crash.md) | fixed |
| [A node of 0.1.0 was refused, and logged no reason](bug-old-node-refused-silently.md) | fixed |
| [The fault run charged a starting node with its own memory](bug-monitor-measures-its-parent.md) | fixed |
| [`FaultRunTest` could fail by chance on a busy machine](bug-fault-run-margin.md) | partly fixed; what is left has no test |

### Findings with no entry of their own

None of these has a test that is expected to fail. Each links the page that records it, if there is one. *Not tried* means that no fix was tried.

| finding | state |
| --- | --- |
| **Lost data** | |
| [damage to every copy of a block, beyond what their parity mends, loses it](bug-unread-rot.md) | by design |
| [a third loss, before the first is repaired, can cost data](scale-runs.md) | by design |
| [an analyst who keeps very many results loses some early](bug-others-queries-delete-answers.md) | by design |
| **Wrong answers and figures** | |
| [the reference evaluator shares the parser, checker and digest with the engine](reference-evaluator.md), and [Soufflé was never run](front-end.md) | a blind spot; [aggregates](bug-witness-doubles-a-sum.md) have gained an independent check, and [a second evaluator](reference-evaluator.md#a-second-opinion) was run once and found nothing |
| **Files** | |
| the blocks of [a load of 900 snapshots](bug-many-snapshots-fill-the-heap.md) may pass the coordinators' share for an open load | by design: it was run, and needs nodes of 2G |
| **Security** | |
| analysts can read each other's data, and [the operator's token changes only with the credentials](bug-revoked-token-at-a-stale-node.md) | by design |
| [a node that is cut off gives its own metrics to a revoked token](bug-revoked-token-on-exempt-routes.md) | not a bug: 0.1.0 documented it |
| **Crashes, hangs and slow queries** | |
| [a stage that derives a hundred relations may not fit a small node's heap](../docs/limits.md#the-heap) | by design: the query fails alone |
| [a deep recursion whose index exceeds the page cache all but stops](deep-graph.md#still-open) | only slow, by a factor of 40 |
| [some shapes of rule](../docs/optimiser.md#shapes-that-stay-expensive), and [one-way labels on a long path](sharing-runs.md), may not end in any useful time | only slow |
| [a plan can drop a cut of a join, and derive it again](bug-cuts-taken-for-a-restart.md) | only slow |
| [one very slow machine sets everyone's pace](overload.md) | only slow |
| [keys that are chosen to collide can fill one partition](bug-colliding-keys.md) | only slow |
| [snapshots of components show little until the last stage](components.md) | by design |
| [the clients of a refused node of 0.1.0 are given no reason](bug-old-node-refused-silently.md) | no fix is possible |
| **Promise 4** | |
| [an upgrade starts unfinished queries again](cluster-identity.md), and [a query that yields memory or disk repeats its work](disk-space.md) | by design |
| **Changed, but not shown to be the cure** | |
| [false "a message was lost" recoveries under 21 heavy queries](limits.md), and [24 of them with no fault](outside-checks.md) | [a further cause](bug-turns-on-a-slow-disk.md) is fixed; neither run was repeated |
| [a leader evicted all 23 healthy nodes](failure-detection.md) | the detector has a test; the sequence was never played again |
| [a leading node of 448M held 480 MiB, and a snapshot vanished](outside-checks.md) | the cause of each is a guess |
| [`lost_seconds` reached 96 on 1,000 nodes with a starved host](scale-runs.md) | rests on one later run |
| [a healthy leader was replaced during an index build](replacing-coordinators.md) | seen once, never reproduced |
| [a query was recovering for 64 s after a power cut](runs-of-crashes.md) | seen once; the change was timed only in the simulator |
| [one seed of a run of crashes on 24 nodes cost 66 s](bug-another-even-placement.md) | the seed passes now; its cause was not traced |
| **Never explained** | |
| [`FaultRunTest` broke off with an exception after 58 s](bug-fault-run-margin.md#one-failure-that-was-never-explained) | seen once, never reproduced |
| [a leader exited without a word under 99,000 facts](limits.md) | seen once; [112 more such queries](checks-on-one-machine.md#three-events-that-were-never-explained-tried-again) did not show it |
| [two nodes exited after an eviction, and a leader committed nothing for 13 s](outside-checks.md) | each seen once; [14 more evictions](checks-on-one-machine.md#three-events-that-were-never-explained-tried-again) ended no node |
| with one coordinator emptied and another restarted, the third called no election for 37 s | seen once, before the fixes of the log; [288 more tries](coordinators.md#two-stalls-that-were-seen-once) did not show it |
| no node answered after one restart from a power cut, on a very busy machine | seen once; [26 more power cuts](coordinators.md#two-stalls-that-were-seen-once) did not show it |
| [an index was built again after two nodes restarted at once](checks-on-one-machine.md) | seen once; [a possible cause](bug-sealed-table-not-awaited.md) is fixed |
| [a whole host's nodes were evicted at once, and links broke between them as they returned](scale.md) | not traced, no test; [a trial on 21 nodes](checks-on-one-machine.md#three-events-that-were-never-explained-tried-again) evicted several at once only after 12 s without a packet |
| [the outside check's throughput fell by a third](outside-checks.md); [second runs on 1,000 nodes were three times as slow](../docs/scale.md#1000-nodes) | only slow |
| [a first run of components sent twice the bytes, and a leader had 1,205 files open](scale-runs.md); [one search for a giant in ten takes twice its time](scale.md) | only slow |
| **Gaps in the checks** | |
| three tests of the log fail if their leader steps down under them, as it did at a load average of 430 on 32 cores | seen once; they need processors of their own |
| [the drill `NARROWED_JOIN` stopped catching its planted flaw](strict-checks.md) | never explained |
| a restart beside a paused leader, and a second kill during a recovery, count as several machines at once | [each still excuses a minute](../docs/promises.md#how-promise-4-is-judged) |
| [the simulator has no real log, paging or processors](../docs/simulator.md#what-it-cannot-see) | by design |
| the systemd unit, the Slurm script and ARM64; [files that AREPO itself wrote](raw-output.md); [backups on a network file system](release.md) | no test |
| repartitioning at size, billions of rows from files, and eight analysts at full size | never run to the end |
| the outside check on separate machines, with these fixes, or for a whole hour | never run |
