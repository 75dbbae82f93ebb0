# The journal

One entry for each decision that shaped Accrete: the problem, what was tried, the numbers, and the wrong
guesses. Figures are as measured when the decision was made, often on a busy machine;
[docs/operations/performance.md](../docs/operations/performance.md) has today's. *The design notes* are the study that this project
started from. They are not in this repository, and figures from them are marked as not our own.

An entry that is marked † has been overtaken, wholly or in part, and its first line links to the later one. [Bugs](#bugs) are listed last.

| recursions | |
| --- | --- |
| [evaluation](decisions/evaluation.md) † | No rounds, everything a stage, vectors in place of generated code |
| [scheduling](decisions/scheduling.md) † | What a worker fires next, and how queries share it |
| [bounded waste](decisions/bounded-waste.md) | A limit on speculation, topological order for longest paths, and thin recursions on one worker |
| [termination](decisions/termination.md) | Counting waves, and their model in Spin |
| [hubs](decisions/hubs.md) | Keys with millions of rows |
| [state beside the index](decisions/state-beside-the-index.md) | An array for each index key, unpacked columns in lent memory, and recovery by a sweep |
| [hot loops](decisions/hot-loops.md) † | Cache misses, the sent-cache, and what compilation costs a first query |
| [the cost of a fact](decisions/cost-of-a-fact.md) | Leaner probes gain a sixth, positions pay only on repeats, and bitmap frontiers lose |
| [fewer misses](decisions/fewer-misses.md) | A table of keys in one cache line, slots by the vector, and what short memory still costs a flood |
| [passes in hash order](decisions/passes-in-hash-order.md) † | What a deep recursion spends on eight machines, and relays among 200 nodes |
| [dense ids](decisions/dense-ids.md) † | Numbering vertices gains a quarter, and costs sixteen queries |
| [compiled rules](decisions/compiled-rules.md) | A generated loop is no quicker than vectors |
| [sorted batches](decisions/sorted-batches.md) | Sorting a batch saves no bytes |

| the exchange | |
| --- | --- |
| [routing](decisions/routing.md) † | Direct links or two hops |
| [cheap hops](decisions/cheap-hops.md) † | Holding a share of the frontier, in place of a budget of packets |
| [departures](decisions/departures.md) † | Holding rows at the node, for half of its share, and going round a slow relay |
| [gathering at relays](decisions/gathering-at-relays.md) | Fewer packets for floods and slow receivers, and packed checkpoints, on 200 machines |
| [resumed links](decisions/resumed-links.md) | Numbered frames and receipts, so that a broken connection costs no epoch |

| loads and passes | |
| --- | --- |
| [loads as tasks](decisions/loads-as-tasks.md) † | Why a load needs no credit, epochs or checkpoints |
| [stages as tasks](decisions/stages-as-tasks.md) † | Why a large stage without recursion runs as a load does, and when it does not |
| [middling stages](decisions/middling-stages.md) | Pulling by machine, packing and adding partial counts, two stages fewer for lineage, and a fair query for DuckDB |
| [staging and last copies](decisions/staging-and-last-copies.md) † | Why staging left machines idle, and when a stand-in is worth its bytes |
| [loads on 200 machines](decisions/loads-on-200-machines.md) | What the leader, the page cache and the slowest machine cost a load |
| [loads as indexes](decisions/loads-as-indexes.md) † | Every load ends with an index stage; the choice of its key; tiny loads and many symbols |
| [clustering](decisions/clustering.md) † | A table that is its own index, with blocks staged once; an index with one copy lost to it |
| [faster loads](decisions/faster-loads.md) † | Sorting a load without temporary runs; its peak on disk; beside DuckDB |
| [the edges of a load](decisions/edges-of-a-load.md) † | Why a load cannot send less; uploads with one copy; files on each node; the start of a command |
| [a load that meets no fault](decisions/undisturbed-loads.md) † | Loads without checkpoints; what grows with the number of nodes; what a fault then costs |
| [arrangements](decisions/arrangements.md) † | Collected rows as runs, which are also their checkpoint |
| [index building](decisions/index-building.md) † | Packed runs, sorted as they arrive, and what a first query still pays |
| [first runs](decisions/first-runs.md) † | Bytes and packets are the cost on real machines; recomputing an index build; appends |

| components | |
| --- | --- |
| [the flood](decisions/flood.md) † | Components by growing cells along an index, and what eight machines showed |
| [a flood's width](decisions/flood-width.md) † | Narrowing as keys run out, a slow start, filtering contacts by a sample, and random directions |
| [broadcast cells](decisions/broadcast-cells.md) † | Labelling vertices where they lie, and when grouping them is still needed |
| [large cells](decisions/large-cells.md) † | Narrow floods, so that 200 machines can broadcast their cells, and a design for what is left |
| [after the flood](decisions/answers-by-label.md) | Group an answer of components by label, and borrow the tables that every node reads |
| [scouts](decisions/scouts.md) | A flood that lets a few cells spread alone, and the limits of the realistic graph |
| [the deep graph](decisions/deep-graph.md) † | Components by vertex elimination, and state as large as the input |
| [components](decisions/components.md) † | Uniting links where they lie, in place of propagating labels |

| faults and slow machines | |
| --- | --- |
| [recovery](decisions/recovery.md) † | Rewinding, measured against re-deriving and restarting; what an epoch costs an index build |
| [when to checkpoint](decisions/when-to-checkpoint.md) † | By what the loss of a host would cost, and not by age alone |
| [uncopied tables](decisions/uncopied-tables.md) | Derived tables are copied only when it pays, and lost parts are rebuilt |
| [the cost of a loss](decisions/cost-of-a-loss.md) † | A timeline of lineage with a machine lost; sent slices are kept, and repair waits between stages |
| [what a crash is charged](decisions/what-a-crash-is-charged.md) | Why `lost_seconds` was four times too high on 200 machines; with [what one crash costs in 0.3.0](runs/cost-of-one-crash-in-0.3.md) |
| [runs of crashes](decisions/runs-of-crashes.md) | Why partitions went unprotected; splitting long ranges; power cuts; what `lost_seconds` overstated |
| [failure detection](decisions/failure-detection.md) † | Noticing a lost node without blaming a healthy one |
| [remedies that cost less](decisions/remedies-that-cost-less.md) | Waiting out silences and slow spells, and fewer epochs for links and backups |
| [sick nodes](decisions/sick-nodes.md) † | Finding slow and hung processors, disks and links by speed tests |
| [moves by backlog](decisions/moves-by-backlog.md) † | Moving partitions from slow machines in mid-stage, and draining first |
| [after a loss among many](decisions/after-a-loss-among-many.md) | Slow machines get no extra partition, and longer waits for repair were taken back |
| [repair beside a recovery](decisions/repair-beside-a-recovery.md) | Third copies wait for running queries after a loss |
| [overload](decisions/overload.md) | Where one core goes when the load is too much and nodes keep crashing |

| storage and memory | |
| --- | --- |
| [runs](decisions/runs.md) | The table format: checked cache lines, keys as residuals from a line, and what sorting and probing cost |
| [storage](decisions/storage.md) † | Keeping every part on two hosts |
| [checksums](decisions/checksums.md) † | Verifying what each query reads, block by block |
| [three copies](decisions/three-copies.md) † | Who keeps the third copy of input, how racks and copysets place it, and what it costs |
| [stand-ins](decisions/stand-ins.md) † | How copies go round slow machines, and what each step gains |
| [segments](decisions/segments.md) † | Appends share immutable tables; when they are merged; conversion of older formats |
| [tags](decisions/tags.md) | Versions that share tables, through compaction and backups; replacing and dropping snapshots |
| [table descriptors](decisions/table-descriptors.md) | A table records how it was derived, so that nothing parses its name |
| [disk space](decisions/disk-space.md) | Evicting indexes, queueing queries, and full disks without handovers |
| [the pool](decisions/pool.md) | One tree of reservations, what `--memory` did not count, and eight heavy queries at once |
| [spilling](decisions/spilling.md) † | The memory budget, and partitions that take turns beyond it |
| [spilling as runs](decisions/spilling-as-runs.md) | Stores that flush runs, and cheaper paging for the rest |
| [rows by cell](decisions/rows-by-cell.md) † | Reading an index beyond the page cache by pages, and why no view by cell was built |
| [beyond memory](decisions/beyond-memory.md) | Capped segments, recursions that hold a segment at a time, and what each kind of work costs under a real limit |

| the language | |
| --- | --- |
| [front end](decisions/front-end.md) | A hand-written parser, and where we depart from Soufflé |
| [one zero](decisions/negative-zero.md) | Negative zero becomes zero where values enter and where floats are computed |
| [sums and merged rows](decisions/sums-and-merged-rows.md) | A sum takes every row, and a question says when it has merged rows |
| [sums along trees](decisions/sums-along-trees.md) | Aggregates and negation inside a recursion count each group down, with no rounds |
| [iteration by steps](decisions/iteration-by-steps.md) | Each step of a rising counter is a program of its own, and sums are added in 128 bits |
| [ordered groups](decisions/ordered-groups.md) | Limits, ranks, quantiles and sorted outputs from one running total |
| [composition](decisions/composition.md) | Includes, parameters and stored relations are linked into one text; assumptions are relations |
| [why](decisions/why.md) | Derivations by rewriting the source program, and the values and closures that need another search |

| plans | |
| --- | --- |
| [planner](decisions/planner.md) † | One stage at a time, join orders, and which indexes to keep |
| [optimiser](decisions/optimiser.md) | Pure passes, errors that no plan can hide, cyclic joins, replanning, what each pass and policy gains, and the spellings that still cost |
| [plans without cliffs](decisions/plans-without-cliffs.md) † | Range joins, closures and helpers; planning a join again; and why DuckDB is still faster |
| [aggregates and top-k](decisions/aggregates-and-top-k.md) | Best rows held by senders, sums beside their groups, merge joins and kept plans |
| [the library, stage by stage](decisions/library-stage-by-stage.md) | What a table and a row cost, and eight mended plans |
| [lineage](decisions/lineage.md) † | A particle's rows together, counts kept whole, and what a hop costs |
| [counting in slices](decisions/counting-in-slices.md) † | Partial counts that replay cannot add twice, the hash table behind them, and every other stage of lineage |
| [realistic lineage](decisions/realistic-lineage.md) † | Its profile, the cliffs of wide and appended universes, and a hash table that read across cache lines |
| [small queries](decisions/small-queries.md) | Answering a lookup in memory, from a cached plan |
| [lookups](decisions/lookups.md) † | What the commonest query costs |
| [lookups round silent nodes](decisions/lookups-round-silent-nodes.md) | Placing, writing and reading small answers without waiting for an eviction |
| [refresh](decisions/refresh.md) † | Deleting and rederiving; tombstones; what is kept; why stages, not rows, set its cost |
| [refresh follows the snapshot](decisions/refresh-follows-the-snapshot.md) | Incremental checks, skipping segments, fewer stages, and when a refresh gives up |

| the cluster | |
| --- | --- |
| [control plane](decisions/control-plane.md) | A leader that decides, and a log that only orders |
| [coordinators](decisions/coordinators.md) † | Quick elections, and disks that go back in time |
| [replacing coordinators](decisions/replacing-coordinators.md) | A worker takes a lost coordinator's place, and nodes find it |
| [growing coordinators](decisions/growing-coordinators.md) | Three on three hosts and five on five, spread over racks; why they must also shrink |
| [cluster identity](decisions/cluster-identity.md) † | Empty, old and foreign folders; a schema for the log |
| [init and recover](decisions/init-and-recover.md) | Only an operator makes a cluster, and each has a secret of its own |
| [new addresses](decisions/moves.md) | The same folders at new addresses, and never two clusters of one identity |
| [Slurm jobs](decisions/slurm-jobs.md) | An agent on each machine, so that the job needs none of them |
| [the status without a quorum](decisions/status-without-a-quorum.md) | Naming missing nodes and lost data promptly |
| [placement](decisions/placement.md) † | How many partitions, and where their backups go |
| [repartitioning](decisions/repartitioning.md) | A number of partitions that follows the cluster's size |
| [one port](decisions/one-port.md) | Peers, consensus and HTTP at one address, and TLS |
| [limits](decisions/limits.md) † | Bounding what one analyst can ask for, and keeping tokens from a dead node's port |
| [scale](decisions/scale.md) | What broke on many machines |

| files and simulations | |
| --- | --- |
| [formats](decisions/formats.md) | Fast text, and distrust of HDF5 and Parquet libraries |
| [ordinary files](decisions/ordinary-files.md) | What other tools write, what stays ambiguous, and how a simulation's fields are keyed |
| [files as saved](decisions/files-as-saved.md) | Line ends, encodings, headers, masks and short files: what is read and what is refused |
| [copies of the input](decisions/copies-of-input.md) | Noticing that one machine's file is stale, without reading everything twice |
| [raw output](decisions/raw-output.md) | Reading what simulation codes write, and what the library checks of its data |
| [the record of a simulation](decisions/simulation-record.md) | A data set records its run, and the leader refuses an append from another |
| [fields in some snapshots](decisions/partial-fields.md) | A run gains fields later and loads without particles, and one particle is a small query |
| [missing snapshots](decisions/missing-snapshots.md) | The library steps through the snapshots that were loaded, and keeps its cached counts |
| [catalogue assumptions](decisions/catalogue-assumptions.md) | Hosts of hosts, links to nothing, and what else the library checks of a catalogue |
| [whole-box programs](decisions/whole-box-programs.md) | Friends-of-friends by clumps, and a plan that made merger rates quadratic |

| for users | |
| --- | --- |
| [versions](decisions/versions.md) | Why a change that destroys something names a version, and what that replaced |
| [recipes](decisions/recipes.md) | How saved relations are found to be stale |
| [client](decisions/client.md) | Riding out a silent node, and starting quickly |
| [notebook and console](decisions/notebook-and-console.md) | Rows as blocks, and signing in with no token in the link |
| [Python questions](decisions/python-questions.md) | Filters, fields and branches with no Datalog; batches and Arrow |
| [time profile](decisions/time-profile.md) | How each node records where its time goes, and what that costs |
| [visible loads](decisions/visible-loads.md) | Who knows a load's progress, where its times are kept, and why watching must not keep it alive |
| [counting resources](decisions/counting-resources.md) | Network, disk, processor and hops for each stage and load, and the test that holds them |
| [release](decisions/release.md) | An archive that needs nothing installed, and backups as Parquet |

| checking | |
| --- | --- |
| [reference evaluator](decisions/reference-evaluator.md) | What answers are compared with, and random programs |
| [simulator](decisions/simulator.md) | What it found, and what it took to make it find things |
| [simulated costs](decisions/simulated-costs.md) | A model of rented machines, and its table for 200 of them beside the real one |
| [drills](decisions/drills.md) | Aiming it at single cases and at promise 4, and what that showed |
| [transcripts](decisions/transcripts.md) | The runtime's own tests and coverage, and each module's size before and after the redesign |
| [strict checks](decisions/strict-checks.md) | Taking back every easing of a test, and mending what then failed |
| [the tests' time](decisions/test-time.md) | One queue for all tests, priorities, hangs, and a faster planner for long rules |
| [workloads](decisions/workloads.md) | Synthetic data, and the opponents that run on it |
| [realistic workloads](decisions/realistic-workloads.md) | A universe with a real run's statistics, a graph with many routes, and the baseline on them |

| the code and its documents | |
| --- | --- |
| [one of each](decisions/one-of-each.md) | Mechanisms that were switched off, those that were kept, and each module's size |
| [renaming](decisions/renaming.md) | Old and new names; earlier entries use the old ones |
| [libraries](decisions/libraries.md) | What comes from a library, and why the rest is written by hand |
| [a short manual](decisions/short-manual.md) | What the documents keep, and [the thresholds](runs/thresholds-in-0.2.md) that they no longer give |
| [a newcomer's reading](runs/newcomer.md) | Recovery explained, a pass added and the guides followed, from the repository alone |

| timed runs, newest first | |
| --- | --- |
| [release 0.3 on machines](runs/release-0.3-on-machines.md) | The final runs of the main job on 200 machines and 1,000 nodes |
| [release 0.3 on one machine](runs/release-0.3-on-one-machine.md) | Noisy nodes, one galaxy, the library beside DuckDB, and the last build in turns with `4719ff91` |
| [200 machines, with less work](runs/200-machines-with-less-work.md) † | The table at full size, a worse run beside it, and what stands in the way |
| [200 machines, with tasks](runs/200-machines-with-tasks.md) † | The main job at full size after tasks, departures and moves: the table, a starved leader, and what stands in the way |
| [loads on 64 machines](runs/loads-on-64-machines.md) † | Loads as tasks beside `4719ff91` and the limit, and what is left |
| [where the time goes at `4719ff91`](runs/where-the-time-goes-at-4719ff91.md) † | The main job on 200 machines beside the hardware's limit: its phases, and what the machines waited for |
| [the library beside DuckDB](runs/library-beside-duckdb.md) † | Every program's time, and the aims that are missed |
| [sick nodes in 0.2](runs/sick-nodes-in-0.2.md) † | Three runs of each sickness, of a lost rack and of a move, on eight nodes |
| [release 0.2 on machines](runs/release-0.2-on-machines.md) † | The main job on 8 and 200 machines, 500 million rows a machine, and the promises under power cuts |
| [eight machines, with fewer passes](runs/eight-machines-with-fewer-passes.md) † | Loads, components and losses at the density of the main job, and beyond it |
| [runs on eight machines](runs/eight-machines-with-runs.md) † | The run format and the new plans at the density of the main job |
| [the performance of 0.1.0](runs/performance-of-0.1.md) † | What that release published for 8 and 200 machines, 1,000 nodes and DuckDB |
| [many machines, before 0.1](runs/scale-runs.md) † | 200 machines and 1,000 nodes |
| [one machine, before 0.1](runs/performance-runs.md) † | Earlier builds against each other, one thread, DuckDB and Spark |
| [sharing](runs/sharing-runs.md) † | Hubs, little memory, forty analysts and lookups |

| checks of the promises, newest first | |
| --- | --- |
| [the check of 0.3](runs/check-of-0.3.md) | Tasks, stand-ins, relays and the new recursions under 140 faults, and each promise's verdict |
| [a tester of 0.3.0](runs/tester-of-0.3.md) | Segments, large copies, late fields, refreshes and upgrades under faults, against independent answers |
| [testers of 0.2.0](runs/testers-of-0.2.0.md) | What six testers found in 0.2.0 and in its fixes, and their leads |
| [the check of 0.2](runs/check-of-0.2.md) † | Refreshes, tags, small queries and moves under faults, and whether the changed tests were as strict |
| [check of the safe defaults](runs/check-of-the-safe-defaults.md) † | Identities, versions and three copies under faults, and whether the changed tests are as strict |
| [a second reading of copies](runs/second-reading-of-copies.md) | What held and what did not when the third copy, the counters and the changed fault tests were checked |
| [interrupted firings](runs/interrupted-firings.md) | A second attack on marks, cursors, spills and components |
| [the verdicts before 0.2](runs/verdicts-before-0.2.md) † | Each promise in its long wording, with its evidence |
| [checks on one machine](runs/checks-on-one-machine.md) † | Early checks on one machine, and the bugs that they found |
| [outside checks](runs/outside-checks.md) † | Early checks on real machines, and the bugs that they found |

## Bugs

[What the fixes cost](runs/cost-of-the-fixes.md) the main job is measured for all of them together.
The fixes of 0.2.0 have further records: [their testers](runs/testers-of-5ef20a8a.md); [the promises that 0.2.0 weakened](decisions/weakened-promises.md); [six unexplained events, hunted again](runs/hunt-of-unexplained-events.md); [a record of clients under 167 faults](runs/record-of-5ef20a8a.md) †; [putting the weakened fault tests back](runs/strict-fault-tests.md); [what one crash costs each kind of long stage](runs/cost-of-one-crash.md) †.

One entry for each bug: how it showed, its cause, the fix and its cost, and the test that shows it. A bug that is open or partly fixed has a test that is
expected to fail, unless its row says otherwise. [Other findings](#findings-with-no-entry-of-their-own) follow.

| bug | state |
| --- | --- |
| **Found in 0.2.0** | |
| [what the fixes since `7143d708` cost the three main queries](runs/cost-of-the-recovery-fixes.md) | a record |
| [testers of `abf34d95` and of its fixes](runs/testers-of-abf34d95.md) | a record |
| [testers of `d16884d6` and of its fixes](runs/testers-of-d16884d6.md) | a record |
| [clients under 123 faults, after the fixes](runs/record-after-the-fixes.md) † | a record |
| [reproductions that can no longer set their case up](runs/older-reproductions.md) | a record |
| [older reproductions, stored folders and eased tests, before 0.3.0](runs/reproductions-for-0.3.md) | 71 of 73 pass |
| [among 1,000 nodes, a leader that fell behind never caught up](bugs/leader-falls-behind-for-good.md) | fixed |
| [removing a tag failed a backup at its commit](bugs/backup-loses-a-tags-recipe.md) | fixed |
| [after a crash, an index build waited for two nodes' merges](bugs/backups-merge-after-a-crash.md) | fixed |
| [a crash in a flood costs time in proportion to its state](bugs/flood-restores-slowly.md) | open |
| [the test of the usual quota ran into its time limit](bugs/a-test-at-its-time-limit.md) | fixed |
| [`CoordinatorLimitsTest` could fail by chance](bugs/survivor-steps-down-late.md) | fixed |
| [a small answer was acknowledged before its third copy](bugs/small-answer-on-two-hosts.md) | fixed |
| [a recovered cluster could read only the records on its leader's disk](bugs/recover-cannot-read-a-record.md) | fixed |
| [a second `recover` took a data set back to a record from before the first](bugs/second-recover-rolls-back.md) | fixed |
| [a load that had lost its client and a block held up every move](bugs/abandoned-load-holds-up-moves.md) | fixed |
| [a node that was lost during a restore ended one leader after another](bugs/block-numbers-fill-the-heap.md) | fixed |
| [a ceiling on quotas could not be taken back, and a lowered ceiling kept saves stale](bugs/ceilings-refuse-valid-work.md) | fixed |
| [a table that is cut short under a query ends its node](bugs/unreadable-page-ends-a-node.md) | open; the log now names the disk |
| [a node that could read none of its tables stayed up](bugs/unreadable-folder-goes-unnamed.md) | fixed |
| [a page of rows that could not be read was not reported as damage](bugs/unreadable-page-of-a-result.md) | fixed |
| [an abandoned copy of a task could free a backup's pin](bugs/abandoned-task-frees-a-pin.md) | fixed |
| [each new leader of a recovered cluster adopted a record again](bugs/record-adopted-again.md) | fixed |
| [a late step of Ratis lost a committed entry](bugs/late-steps-of-ratis.md) | fixed |
| [a recovered cluster took an outage for a lost decision](bugs/recover-forgets-what-it-found.md) | fixed |
| [a cluster that started slowly was taken for one that had shrunk](bugs/slow-start-repartitions.md) | fixed |
| [a repeated request for a token outlived a revocation](bugs/repeated-request-for-a-token.md) | fixed |
| [disks over their limit gave no warning, and refuse `drop --snapshots`](bugs/snapshots-stay-on-full-disks.md) | the first is fixed |
| [an HDF5 attribute was read from outside the chosen group](bugs/attribute-outside-its-group.md) | fixed |
| [binding a program took quadratic time on the leader's control thread](bugs/binding-compares-every-name.md) | fixed |
| [a broken link waited 45 seconds for its epoch](bugs/broken-link-waits-for-its-epoch.md) | fixed |
| [a relation with the columns `a b` and `a_b` could not be read](bugs/columns-spelled-alike.md) | fixed |
| [a frame with no rows could not be appended](bugs/empty-frame-has-wrong-types.md) | partly fixed |
| [a comment swallowed a program whose lines end with CR](bugs/comment-swallows-a-program.md) | fixed |
| [an edited copy of a library file was ignored](bugs/copied-part-ignored.md) | fixed |
| [one node's corrupt file system failed every load](bugs/corrupt-file-system-goes-unnamed.md) | fixed |
| [a defect that recurred while its query was failed ended the leader](bugs/defect-while-a-query-fails.md) | fixed |
| [a comma in a column's name shifted the columns of a download](bugs/download-with-an-unquoted-header.md) | fixed |
| [a download that an append ended gave neither a file nor a message](bugs/download-ends-in-silence.md) | fixed |
| [a program with an edited part was recorded as the library's](bugs/edited-part-called-the-library.md) | fixed |
| [a drain called a node safe to stop while it had the last copy](bugs/drain-gives-up-the-last-copy.md) | fixed |
| [a node served an answer's pages after its query was dropped](bugs/dropped-answer-still-served.md) | fixed |
| [a galaxy's field was looked up at the snapshot of its infall](bugs/field-joined-on-another-snapshot.md) | fixed |
| [a long pass had saved nothing after 51 seconds](bugs/first-checkpoint-comes-late.md) | fixed for long passes |
| [`init` and `recover` could leave a cluster that cannot start](bugs/first-log-and-key.md) | fixed |
| [a crash repeated the whole seal of a flood](bugs/flood-repeats-its-seal.md) | fixed |
| [`.include "../x.dl"` took another file across a link](bugs/include-across-a-link.md) | fixed |
| [an input that grew and was dropped during a save counted as only dropped](bugs/input-dropped-during-a-save.md) | fixed |
| [one slow page held up all of a node's small queries](bugs/lookups-wait-for-a-disk.md) | fixed |
| [after one of three hosts was lost, half-empty disks were "full for you"](bugs/lost-host-fills-a-share.md) | fixed |
| [queries waited for hung disks beyond a quarter of the nodes](bugs/many-hung-disks.md) | fixed |
| [a merge that had lost a part replaced whole segments](bugs/merge-with-a-lost-part.md) | fixed |
| [a node that was back stayed idle through a long seal](bugs/node-idle-through-a-seal.md) | fixed |
| [`--only` emptied an input with `snapshots_of`](bugs/only-empties-recorded-snapshots.md) | fixed |
| [readers of pages lost their pins, and refused backups kept theirs](bugs/pins-of-pages-and-backups.md) | fixed |
| [a fetch of rows that no live node had never ended](bugs/reads-refused-for-ever.md) | fixed |
| [`recover` lost answers that were archived after the log's end](bugs/recover-loses-archived-answers.md) | fixed |
| [a repeat of a save that had acted was told that it had failed](bugs/repeat-of-a-save-told-that-it-failed.md) | fixed |
| [another program took the log's reserve, and `drop` failed](bugs/reserve-goes-to-another-program.md) | partly fixed |
| [a scrape could wait for a leader without a bound](bugs/scrape-without-a-bound.md) | fixed |
| [a stopped local cluster gave its credentials to another cluster's clients](bugs/stopped-cluster-claims-a-port.md) | fixed |
| [any local file could read the console's token](bugs/token-in-shared-storage.md) | fixed |
| [`--use` was ignored beside an input that names a data set](bugs/use-without-effect.md) | fixed |
| [`why` cited a weight that the file did not have](bugs/why-cites-a-default.md) | fixed |
| [a complete answer was deleted with no fault](bugs/writers-shared-one-open-table.md) | fixed |
| [a record of clients under about 170 faults](runs/record-of-abf34d95.md) † | a record |
| [an answer waited for good for a third copy that had no room](bugs/answer-waits-for-a-refused-copy.md) | fixed |
| [archived answers filled a share, and nothing showed their ids](bugs/archived-answers-fill-the-share.md) | fixed |
| [a true relation with no columns was empty in Arrow](bugs/arrow-loses-an-empty-row.md) | fixed |
| [a cluster that was never idle never repartitioned](bugs/busy-cluster-never-repartitions.md) | fixed |
| [a node grew past `--memory`](bugs/compiled-code-outgrows-the-node.md) | fixed from 448M |
| [`lost_seconds` understated what copying for new backups costs](bugs/copying-is-misreported.md) | partly fixed |
| [a count passed for a row of `-D -`](bugs/count-among-printed-rows.md) | fixed |
| [a deposed leader said that the coordinators were on old folders](bugs/deposed-leader-blames-the-folders.md) | fixed |
| [eight faults of backups and restores](bugs/faults-of-backups.md) | fixed |
| [a small query could build an index that was planned for the former partitions](bugs/index-planned-for-former-partitions.md) | fixed |
| [a load called a block lost that a hung disk still held](bugs/load-gives-up-on-a-hung-disk.md) | fixed |
| [the test of a long load compared two unlike loads](bugs/long-load-has-no-twin.md) | fixed |
| [shortest paths round a negative cycle run until their time limit](bugs/negative-cycle.md) | open |
| [a disk that failed in one operation went unnoticed](bugs/one-disk-operation-fails.md) | fixed |
| [a node that kept pausing was let in again and again](bugs/pausing-node-is-readmitted.md) | fixed |
| [Python dropped a frame's named index](bugs/python-drops-a-named-index.md) | fixed |
| [a save forgot an input that it had made stale](bugs/save-forgets-an-input.md) | fixed |
| [a refresh dropped rows that its program would have read and kept](bugs/refresh-ignores-its-own-output.md) | fixed |
| [the answer of a refresh ignored its order](bugs/refresh-answer-unsorted.md) | fixed |
| [a refresh took a dropped `scale` for empty](bugs/refresh-without-scale.md) | fixed |
| [in another language, a node did not know a refused connection](bugs/refusal-in-another-language.md) | fixed |
| [`snapshots_of` gave a tag its data set's snapshots](bugs/snapshots-of-another-version.md) | fixed |
| [a query's totals left out its answer's third copy](bugs/third-copy-left-out-of-usage.md) | fixed |
| [a backup with many tags could not be restored](bugs/backup-of-many-tags-is-refused.md) | fixed |
| [busy nodes kept a sick one from being tested](bugs/busy-nodes-hide-a-sick-one.md) | fixed |
| [a restored copy was refreshed from its original](bugs/comment-hides-a-data-sets-name.md) | fixed |
| [a library program in a component took another run's snapshots](bugs/component-reads-another-runs-snapshots.md) | fixed |
| [components over refreshed links could not be planned](bugs/components-of-refreshed-links.md) | fixed |
| [an empty column got the default, and an HDF5 file with another layout counted as empty](bugs/absent-values-pass-unnoticed.md) | fixed |
| [a node ignored its control group's memory limit, and the niceness that it was given](bugs/limits-of-the-process-ignored.md) | fixed |
| [the console reported a save that had not happened, and showed a draft to the next analyst](bugs/console-misleads-and-shares-drafts.md) | fixed |
| [five small faults of the console](bugs/console-drafts-and-frozen-nodes.md) | fixed |
| [some entries of the catalogue were charged twice, and others to nobody](bugs/entries-charged-twice-or-never.md) | fixed |
| [a hash table grew in one step](bugs/hash-tables-grow-in-one-step.md) | partly fixed |
| [`job --dir` took over a project's folder](bugs/job-takes-a-projects-folder.md) | fixed |
| [on a small node, a query with a large program never gave its status](bugs/large-program-never-gets-its-status.md) | fixed |
| [the budget for a crash had no slack](bugs/no-slack-in-the-minute.md) | fixed |
| [a misspelt option of a stored input was ignored](bugs/options-of-stored-inputs.md) | fixed |
| [a pragma could turn the checks for errors off](bugs/pragma-disables-error-checks.md) | fixed |
| [a pre-empted job failed, and was not queued again](bugs/preempted-job-is-not-requeued.md) | fixed |
| [a repeated submission of a dropped query got a 503 for good](bugs/repeat-gets-503-for-good.md) | fixed |
| [a request that was repeated after 30 minutes acted again, or was refused although it had acted](bugs/request-repeated-after-its-receipt.md) | fixed as far as is possible |
| [`job --requeue` was accepted where Slurm would not requeue](bugs/requeue-fails-late.md) | fixed |
| [a node that was stopped for 9 ms in 10 was not called sick](bugs/short-pauses-go-unnamed.md) | partly fixed |
| [a sick node that could not be spared called itself ready](bugs/sick-node-called-ready.md) | fixed |
| [a link that was slow between two nodes held every query back](bugs/slow-link-of-two.md) | fixed |
| [a user's defaults for `srun` reached the nodes](bugs/srun-defaults-reach-the-nodes.md) | fixed |
| [a cut-off node gave metrics to a revoked token, and the operator's could not be revoked](bugs/tokens-that-outlive-a-revocation.md) | fixed |
| [a defect while a refresh was accepted would have ended the leader](bugs/undone-refresh-ends-the-leader.md) | fixed |
| [rows that 0.2.0 had saved wrongly stayed current](bugs/wrong-saves-stay-current.md) | fixed, but for faults of a client that left no trace |
| [a relation that had lost rows in a refresh took no appends](bugs/append-after-a-refresh-is-refused.md) | fixed |
| [a crash repeats all of a long seal](bugs/crash-repeats-a-seal.md) | partly fixed |
| [`lost_seconds` left out a lost slice](bugs/lost-seconds-omits-a-slice.md) | fixed |
| [`lost_seconds` left out a stage that no worker remembered](bugs/lost-seconds-omits-a-restart.md) | fixed |
| [a crash late in a long seal repeated the whole pass](bugs/long-seal-without-a-checkpoint.md) | fixed where the victim had finished sealing |
| [`lost_seconds` is misjudged when faults overlap, or work is uneven](bugs/lost-seconds-misjudged.md) | open |
| [one crash delayed a load by over a minute](bugs/crash-delays-a-load.md) | partly fixed; no test |
| [fifty starved nodes exceeded their memory, and did not answer for a snapshot](bugs/fifty-starved-nodes.md) | open; no test |
| [a large key was found to be a hub only after 15 seconds](bugs/hub-found-late.md) | fixed |
| [eight means of a wide table failed for want of heap](bugs/many-means-fill-the-heap.md) | fixed |
| [a node that was recovered at a new address exited](bugs/recover-at-a-new-address.md) | fixed |
| [a refresh needs what its program never read](bugs/refresh-needs-what-it-never-read.md) | fixed |
| [a table was dropped during an error check, and derived again](bugs/table-dropped-before-its-check.md) | fixed |
| [one large key in a slice cost a crash over a minute, or ended a node](bugs/unbounded-slices.md) | fixed |
| [`why` can contradict an answer of an earlier release](bugs/why-replays-an-old-query.md) | fixed |
| [`why` failed on a query of two data sets](bugs/why-with-two-data-sets.md) | fixed |
| [a drained sick node kept the next one at work](bugs/drained-sick-node-counts.md) | fixed |
| [the status calls intact answers lost](bugs/intact-answers-called-lost.md) | fixed |
| [a lost answer holds up a drain](bugs/lost-answer-holds-up-a-drain.md) | fixed |
| [a preview showed stale rows as if they were current](bugs/preview-hides-staleness.md) | fixed |
| [a snapshot's age ignored GADGET-4's `Hubble`](bugs/age-ignores-hubble.md) | fixed |
| [answers vanished within their week](bugs/answers-vanish-early.md) | fixed |
| [two races refused a sound backup for good](bugs/backup-refused-in-a-race.md) | fixed |
| [an old `min` relation with both zeros as keys has two rows](bugs/both-zeros-as-keys.md) | fixed as far as is possible |
| [a coordinator answered for its former name](bugs/coordinator-answers-for-another-name.md) | fixed |
| [a damaged coordinator elected itself](bugs/damaged-coordinator-leads-alone.md) | fixed |
| [a restore accepted a damaged manifest](bugs/damaged-manifest.md) | fixed |
| [a dead node that was drained stayed missing](bugs/dead-node-is-never-retired.md) | fixed |
| [after a move, a drain by name returned at once](bugs/drain-by-name.md) | fixed |
| [`recover --dry-run` changed the folder](bugs/dry-run-changes-the-folder.md) | fixed |
| [`--format csv` removed the header of a CSV](bugs/format-csv-removes-the-header.md) | fixed |
| [a full thin volume failed every query](bugs/full-thin-volume.md) | fixed |
| [refused loads and backups, and tags, held what they did not need](bugs/held-resources.md) | fixed |
| [a disk that hung in deletions was never noticed](bugs/hung-deletions.md) | fixed |
| [an `if` evaluated the aggregates and ranges that it did not choose](bugs/if-evaluated-both-values.md) | fixed |
| [an `if` kept the symbols that it did not choose](bugs/if-kept-unchosen-symbols.md) | fixed |
| [the last setting of a parameter silently won](bugs/last-parameter-setting-won.md) | fixed |
| [an input that was loaded after a save made nothing stale](bugs/late-input-leaves-a-result-current.md) | fixed |
| [a program in Latin-1 changed its symbols](bugs/latin-1-program.md) | fixed |
| [tests of the log failed when their leader stepped down](bugs/log-tests-assume-their-leader.md) | fixed |
| [one bad bit in a lone coordinator's log lost data from before it](bugs/lone-log-has-one-copy.md) | fixed as far as is possible |
| [a long load's first fault cost minutes](bugs/long-load-without-checkpoints.md) | fixed |
| [a cluster that gave no metrics raised no alert](bugs/no-alert-without-metrics.md) | fixed |
| [saves of releases without recipes went stale in silence](bugs/old-saves-stale-in-silence.md) | fixed as far as is possible |
| [`per` without a limit overrode `order by`](bugs/per-overrode-the-order.md) | fixed |
| [a comparison with `pi` held for every row](bugs/pi-became-a-variable.md) | fixed |
| [`run_1.halo` read another data set than `run_1`](bugs/prefix-names-another-data-set.md) | fixed |
| [a refresh's query named a version that never existed](bugs/provenance-with-a-pending-version.md) | fixed |
| [replacing a sick coordinator gave one rack the majority](bugs/rack-gets-the-majority.md) | fixed |
| [`recover` on two machines left folders that no credentials admitted](bugs/recover-on-two-machines.md) | fixed |
| [`recover` took a log that it knew to be stale](bugs/recover-takes-a-stale-log.md) | fixed |
| [a refresh reported failure after one of its outputs was dropped](bugs/refresh-after-a-dropped-output.md) | fixed |
| [a refresh read stored relations as they were at the save](bugs/refresh-keeps-old-links.md) | fixed |
| [a refresh ran out of heap where a fresh run did not](bugs/refresh-needs-more-heap-than-a-fresh-run.md) | fixed |
| [a refresh said that nothing needed refreshing, and left a relation stale](bugs/refresh-passes-over-a-stale-relation.md) | fixed |
| [a refresh mixed new rows with a stale input, and reported success](bugs/refresh-reads-a-stale-input.md) | fixed |
| [a refresh ran a reader before its input](bugs/refresh-runs-a-reader-first.md) | fixed |
| [a refresh of a program with `.printsize` reported failure after saving](bugs/refresh-with-printsize.md) | fixed |
| [repeated refreshes exhausted the coordinators' heaps](bugs/refreshes-exhaust-the-coordinators.md) | fixed |
| [an append could leave a relation with only some snapshots](bugs/relation-of-some-snapshots.md) | fixed |
| [adding nodes failed a running backup](bugs/repartitioning-fails-backup.md) | fixed |
| [what a crash repeated was counted against the query](bugs/repeats-count-against-a-query.md) | fixed |
| [a restore forgot appends, and a refresh then deleted their rows](bugs/restore-forgets-appends.md) | partly fixed |
| [the backup of a tag carried changes that came after the tag](bugs/restored-tag-is-stale.md) | fixed |
| [an append can take another run with equal parameters](bugs/run-with-equal-parameters.md) | fixed as far as is possible |
| [a mistaken `recover` could not be put right](bugs/second-recover-takes-the-first.md) | fixed |
| [after an upgrade, an append deleted a relation's earlier rows](bugs/shared-first-table.md) | fixed |
| [the shell skipped checks](bugs/shell-skips-checks.md) | fixed |
| [a sick node deleted the third copy](bugs/sick-node-deletes-its-copies.md) | fixed |
| [dropping a snapshot deleted rows of the user's own relations](bugs/snapshot-drop-deletes-own-rows.md) | fixed |
| [two histories of one cluster could both serve clients](bugs/two-histories.md) | partly fixed |
| [a folder that could not be listed stalled the cluster](bugs/unlistable-folder.md) | fixed |
| [the library took a snapshot that was not loaded for an empty one](bugs/unloaded-snapshot-taken-for-empty.md) | fixed |
| [a leader that could not read the fence acknowledged changes](bugs/unreadable-fence.md) | fixed |
| [unrelated counts decided whether a rule failed](bugs/unrelated-counts-decided-a-failure.md) | fixed |
| [an upgrade made a complete answer unfetchable](bugs/upgrade-makes-an-answer-unfetchable.md) | fixed |
| [`why` derived a row that the answer lacked](bugs/why-after-a-dropped-input.md) | fixed |
| [`why` failed on the overflow of a superseded value](bugs/why-failed-on-a-superseded-value.md) | fixed |
| [`why` refused nested witnesses and infinities](bugs/why-refused-valid-questions.md) | fixed |
| [a guarded `if` made the optimiser drop tests](bugs/bounds-of-a-conditional.md) | fixed |
| [the checks of a snapshot saw only some haloes](bugs/checks-that-sample.md) | fixed as far as is possible |
| [a commented header in another order was ignored if one name differed](bugs/commented-header-swaps-columns.md) | fixed |
| [the console's page of a data set never changed](bugs/console-data-set-never-updates.md) | fixed |
| [the console ran a query on an earlier query's facts](bugs/console-keeps-facts.md) | fixed |
| [the console left out sizes, truths and the chosen order](bugs/console-omits-results.md) | fixed |
| [a default replaced the values that a file had](bugs/default-replaces-stored-values.md) | fixed |
| [magic sets restricted a merged column](bugs/demand-for-a-merged-value.md) | fixed |
| [a load on each node left out a node that joined meanwhile](bugs/each-node-load-omits-a-node.md) | fixed |
| [a load on each node refused a machine whose only chunk was empty](bugs/each-node-refuses-an-empty-chunk.md) | fixed |
| [an id that came as a fact was rounded into a float](bugs/facts-rounded-into-floats.md) | fixed |
| [`--fields '*'` failed on AREPO's tracers](bugs/fields-of-tracers.md) | fixed |
| [the first row under a commented header was lost](bugs/first-row-lost-under-a-comment.md) | fixed |
| [`--from` used only the first of several directives](bugs/from-uses-one-directive.md) | fixed |
| [text that compresses well gave too many blocks](bugs/gzip-gives-too-many-blocks.md) | fixed |
| [what `inspect` printed changed the rows](bugs/inspect-changes-rows.md) | fixed |
| [a job idled until its limit after a full disk](bugs/job-idles-after-a-full-disk.md) | fixed |
| [the last task of a job array missed its time limit](bugs/job-in-an-array.md) | fixed |
| [a job overwrote its script's output](bugs/job-overwrites-output.md) | fixed |
| [a job reported an earlier job's success](bugs/job-reports-an-old-ending.md) | fixed |
| [`@joined_row` restarted in AHF's chunks](bugs/joined-row-in-ahf-chunks.md) | fixed |
| [links to inputs, and moved virtual datasets, were refused](bugs/linked-inputs-refused.md) | fixed |
| [a lost node lowered the number of copies](bugs/lost-node-lowers-the-copies.md) | fixed |
| [a negation that named a merged value dropped its rule](bugs/negated-merged-value.md) | fixed |
| [one item's exception ended the leader](bugs/one-item-ends-the-leader.md) | fixed |
| [pages that named no version could mix two](bugs/pages-without-a-version.md) | fixed |
| [some nulls of Parquet were refused despite `nan`](bugs/parquet-nulls-refused.md) | fixed |
| [Parquet crashed where the temporary folder is `noexec`](bugs/parquet-with-noexec-tmp.md) | fixed |
| [a type of particle vanished from `member`](bugs/particle-type-dropped.md) | fixed |
| [copies whose partition folders differed loaded as a mixture](bugs/partition-folders-not-compared.md) | fixed |
| [a partition key `z` got the values of the column `Z`](bugs/partition-key-read-from-a-lookalike.md) | fixed |
| [a central halo lacked its group's field](bugs/python-central-without-a-field.md) | fixed |
| [Python missed an included file after a comment](bugs/python-include-after-a-comment.md) | fixed |
| [a filter read a generator twice](bugs/python-list-read-twice.md) | fixed |
| [`or` in a filter did not guard a division](bugs/python-or-does-not-guard.md) | fixed |
| [galacticus's `redshift` was refused beside `expansion_factor`](bugs/redshift-beside-expansion-factor.md) | fixed |
| [a relation's name ended every leader](bugs/relation-name-ends-the-leader.md) | fixed |
| [the test of a requeue failed now and then](bugs/requeue-test-too-quick.md) | fixed |
| [a row of missing values vanished](bugs/row-of-missing-values-vanishes.md) | fixed |
| [the shell showed another data set's rows](bugs/shell-shows-other-rows.md) | fixed |
| [integers in text were rounded into a float](bugs/text-integers-rounded.md) | fixed |
| [some mistakes in text leave no trace](bugs/text-that-looks-sound.md) | partly fixed |
| [Parquet times of different units loaded as unlike numbers](bugs/times-in-two-units.md) | fixed |
| [`**` matched one level of folders](bugs/two-stars-match-one-level.md) | fixed |
| [a mask that did not fit was ignored](bugs/unfit-mask-ignored.md) | fixed |
| [`nan="skip"` kept rows if no rule read the missing value](bugs/unread-column-skips-no-row.md) | fixed |
| [an absent `upid` was read from `PID`](bugs/upid-read-from-pid.md) | fixed |
| **The coordinators' log and drains** | |
| [a leader that was cut off answered from the past](bugs/cut-off-leader-reads.md) | fixed |
| [a coordinator caught up, and still believed in the former coordinators](bugs/forgotten-configuration.md) | fixed |
| [a snapshot made a coordinator forget a replacement](bugs/snapshot-undoes-replacement.md) | fixed |
| [a snapshot's chunk could change the folder of a log that had been opened again](bugs/chunk-outlives-its-log.md) | fixed |
| [A replacement of a coordinator never ended, and blocked every later one](bugs/replacement-never-ends.md) | fixed |
| [a log that could not be read once was deleted](bugs/unreadable-log-is-deleted.md) | fixed |
| [a few failed opens destroyed the log](bugs/failed-opens-destroy-the-log.md) | fixed |
| [crashes during a replacement left no leader for good](bugs/no-leader-after-a-replacement.md) | fixed |
| [an election on a full disk ended a coordinator, and cost its log](bugs/election-on-a-full-disk.md) | fixed |
| [a replaced coordinator exited when it returned](bugs/replaced-coordinator-exits.md) | fixed; the race itself has no test |
| [a replaced coordinator warned that its log was out of use](bugs/replaced-coordinator-warns.md) | fixed |
| [a torn entry stopped the only coordinator for good](bugs/torn-entry-stops-a-lone-coordinator.md) | fixed |
| [a rotten snapshot stopped replacements, and filled disks](bugs/rotten-snapshot-fills-disks.md) | fixed |
| [a power cut emptied the snapshots that coordinators were sent](bugs/received-snapshot-is-not-synced.md) | fixed |
| [a former coordinator spliced an abandoned history into the log](bugs/abandoned-log-is-spliced-in.md) | fixed |
| [`drain` said that a coordinator could be stopped](bugs/drained-coordinator-still-votes.md) | fixed |
| [five seconds of silence undid a drain](bugs/silence-undoes-a-drain.md) | fixed |
| [one failed `stat` deleted the newest entries of a log](bugs/failed-stat-deletes-a-segment.md) | fixed |
| [a coordinator on an old disk never caught up](bugs/old-disk-never-catches-up.md) | fixed |
| [one bad bit in the list of coordinators left no leader](bugs/rotten-list-of-coordinators.md) | fixed |
| [a successor that died blocked every replacement on a busy cluster](bugs/dead-successor-blocks-replacements.md) | fixed |
| [one lost machine stalled a cluster whose coordinator was being drained](bugs/loss-during-a-drain.md) | fixed |
| [one bad bit could make a coordinator forget who the coordinators are](bugs/rotten-configuration-index.md) | fixed |
| [a drained coordinator kept using a processor](bugs/drained-coordinator-stays-busy.md) | fixed |
| [the status's JSON did not say that the coordinators share a host](bugs/status-omits-shared-host.md) | fixed |
| [`recover` could lose a cluster, or choose the wrong log](bugs/recover-loses-a-log.md) | fixed |
| [a cluster that had grown still died with its first machine](bugs/grown-cluster-has-one-coordinator.md) | fixed |
| [a moment's delay let slow followers depose a healthy leader](bugs/late-status-deposes-leader.md) | fixed |
| [coordinators that all had new addresses waited, with no way forward](bugs/new-addresses.md) | `accrete move` gives them the new addresses |
| [a change of coordinators was reported before it was committed](bugs/change-reported-before-its-commit.md) | fixed |
| [with one of three coordinators away, a restart of another stalls the cluster](bugs/restart-needs-every-coordinator.md) | a limit on three or four hosts |
| [if every disk that holds a decision is rolled back, it is forgotten](bugs/every-copy-of-an-entry-rolled-back.md) | the cluster now refuses to go on; nothing can bring the decision back |
| [in a cluster on two hosts, a decision could be on one host only](bugs/decision-on-one-host.md) | fixed; the wait that follows is a limit, which `recover` ends |
| **Parts, disks and the cluster's history** | |
| [A passing read error deleted the last copy of a part](bugs/passing-read-error.md) | fixed |
| [a node warned that a part was unusable when it had just deleted it](bugs/deleted-part-found-again.md) | fixed |
| [One bad bit in each copy deleted both](bugs/both-copies-damaged.md) | fixed |
| [A file whose fsync had failed counted as a copy](bugs/failed-fsync.md) | fixed |
| [Unread rot and one lost machine lost a data set](bugs/unread-rot.md) | fixed by a third copy |
| [Every copy moved into one rack, and the status was whole](bugs/copies-in-one-rack.md) | fixed |
| [A drain waited for the end of a long stage](bugs/drain-waits-for-a-cold-replica.md) | fixed |
| [Parity on a bad page was never replaced](bugs/unreadable-parity.md) | fixed |
| [An unwritable folder was taken for a full disk](bugs/unwritable-folder.md) | fixed |
| [A node took more than `--disk`](bugs/disk-limit.md) | fixed for limits of 64 GiB or more; under a smaller one a log can outgrow its margin |
| [The parity of a vanished file stayed until a restart](bugs/parity-takes-room.md) | fixed |
| [Mending had never met other faults](bugs/mending-under-faults.md) | not a bug |
| [Without TLS, a flipped bit could drop another data set or deliver another query's rows](bugs/unchecked-http.md) | fixed |
| [A disk that kept damaging spills made a query recover for ever](bugs/disk-keeps-damaging.md) | fixed |
| [Four limits of disks and partitions that break no promise](bugs/limits-of-space-and-partitions.md) | not a bug |
| [Coordinators on old folders answered, and acknowledged loads](bugs/old-coordinators.md) | fixed, unless every machine that runs is restored whole, for which no fix is possible |
| [After a restart of everything, coordinators did not wait for a worker after all](bugs/silent-workers-vouch.md) | fixed |
| [A worker with an empty folder vouched for old coordinators](bugs/emptied-worker-vouches.md) | fixed |
| [A backup that lacked `last-seen` counted as the operator's consent](bugs/backup-without-last-seen.md) | fixed |
| [A crash at a start could pass for that consent](bugs/crash-passes-for-consent.md) | fixed |
| [Only the elected coordinator explained a refusal of old folders](bugs/refusal-unexplained.md) | fixed |
| [Coordinators served from the folders that a restore had given up](bugs/abandoned-folders-return.md) | fixed |
| [Credentials on a hung file system went unreported, and kept a coordinator from stopping](bugs/record-hangs.md) | fixed |
| [Founders on empty folders acknowledged loads into a second cluster](bugs/second-cluster.md) | fixed |
| [A load could be acknowledged before any node had recorded seeing it](bugs/last-seen-is-late.md) | fixed |
| [A node that had been away for 256 terms was let in unchecked](bugs/away-for-many-terms.md) | fixed |
| [The name of a new node's folder was never synced](bugs/data-folder-not-synced.md) | fixed |
| [Coordinators on wrong folders served clients before a slow node could object](bugs/slow-objection.md) | fixed |
| [Coordinators on wrong folders told a revoked token the status](bugs/revoked-token-on-wrong-folders.md) | fixed |
| [A damaged `last-seen` let old coordinators delete newer tables](bugs/damaged-last-seen.md) | fixed |
| [After a restore, a query took another query's checkpoints](bugs/stale-checkpoints.md) | fixed |
| [Repartitioning deleted the table of an empty clustered relation](bugs/empty-clustered-relation.md) | fixed |
| [`--partitions` was not fixed for good](bugs/fixed-partitions.md) | fixed |
| [A power cut to all lost an index, and the stage that read it](bugs/unsynced-indexes.md) | fixed |
| [A finished answer had only one synced copy](bugs/answer-never-synced.md) | fixed |
| [A test took replaced blocks for lost files](bugs/staged-blocks-taken-for-lost-files.md) | fixed |
| [A block's checksum could miss a few flipped bits](bugs/block-checksum.md) | fixed |
| [A repartition that was too long for the log deposed each leader](bugs/large-repartition.md) | fixed |
| **Requests, tokens and connections** | |
| [Off loopback, a node made new credentials instead of refusing to start](bugs/node-makes-credentials.md) | fixed |
| [python gave up on a task that took over a minute](bugs/python-gives-up-on-long-tasks.md) | fixed |
| [a power cut emptied a new key and certificate](bugs/tls-files-not-synced.md) | fixed |
| [the sign-in code was in a process's arguments](bugs/sign-in-code-in-arguments.md) | fixed |
| [a listener on a dead node's port could forge answers](bugs/forged-answers-on-loopback.md) | fixed |
| [every user of a machine could read its tables](bugs/readable-folders.md) | fixed |
| [the console ran something other than what it showed](bugs/console-ran-something-else.md) | fixed |
| [clients sent the whole token to an impostor](bugs/token-sent-to-an-impostor.md) | fixed |
| [whoever listened on a dead node's port could act as a node](bugs/peer-secret-replayed.md) | fixed |
| [a stranger ended nodes with pipelined headers](bugs/stranger-fills-the-heap.md) | fixed |
| [one analyst took every place for loads](bugs/one-analyst-takes-every-load-slot.md) | fixed |
| [one analyst's long polls filled the leader](bugs/long-polls-fill-the-leader.md) | fixed |
| [on starved processors, a request waits behind another's burst of connections](bugs/burst-of-connections.md) | partly fixed |
| [one analyst's receipts shut everybody out](bugs/receipts-shut-everyone-out.md) | fixed |
| [a revoked token worked at a node that had been away](bugs/revoked-token-at-a-stale-node.md) | fixed |
| [a failed load forgot why](bugs/failed-load-forgets-why.md) | fixed |
| [a commit that had succeeded was said to have failed](bugs/commit-forgotten-early.md) | fixed |
| [copies of requests that had acted were told that they had failed](bugs/copies-told-they-failed.md) | fixed |
| [an upgrade deleted answers](bugs/upgrade-deletes-answers.md) | fixed |
| [`revoke --analyst` missed tokens that were made at a node whose clock was ahead](bugs/revocation-by-the-clock.md) | fixed |
| [late copies of `limits`, `revoke` and `drain` acted again](bugs/late-limits-and-drains.md) | fixed |
| [a drop acted again after a pause of half an hour](bugs/request-outlives-its-receipt.md) | fixed |
| [a drop that was sent again after half an hour deleted a later load](bugs/drop-repeated-much-later.md) | fixed |
| [a refused drop deleted a later load](bugs/refused-drop-acts-later.md) | fixed |
| [an impostor kept a connection, and relayed it to the restarted node](bugs/connection-kept-across-a-restart.md) | fixed |
| [a console's link outlived its five minutes](bugs/sign-in-clock.md) | fixed |
| [a request with no id, held by a proxy, acts late](bugs/request-without-an-id.md) | fixed for every change that destroys something |
| [a revoked token could still list queries, and read metrics](bugs/revoked-token-on-exempt-routes.md) | fixed |
| **The replicated state and fair shares** | |
| [The newest snapshot could be read after its two minutes](bugs/newest-snapshot-outlives-its-time.md) | fixed |
| [An expired snapshot was served while the leader was slow or silent](bugs/expired-snapshot-and-silent-leader.md) | fixed |
| [the replicated state outgrew its snapshot, and the cluster never started again](bugs/state-outgrows-snapshot.md) | fixed |
| [a decision that was too long for the log, or a state that was too long for a frame, ended each leader](bugs/large-log-entries.md) | fixed |
| [long reasons and names made replies that ended the leader](bugs/long-replies.md) | fixed |
| [one query with a long constant in many rules ended every leader](bugs/large-plan.md) | fixed |
| [one analyst's queries deleted another's answers](bugs/others-queries-delete-answers.md) | fixed |
| [a dozen snapshots, or a dozen running queries, ended a coordinator](bugs/samples-fill-coordinators.md) | fixed |
| [snapshots filled the disks, and the query was failed for it](bugs/snapshots-fill-disks.md) | fixed |
| [one analyst could fill the disks](bugs/one-analyst-fills-disks.md) | fixed |
| [a lookup waited behind another analyst's endless stage](bugs/lookup-behind-index-build.md) | fixed |
| [a program of 14,000 short rules ended nodes](bugs/many-small-rules.md) | fixed |
| [plans of generated data filled the heap](bugs/generator-plans.md) | fixed |
| [one ordinary load slowed every query](bugs/uncountable-relation.md) | fixed |
| [an endless large query held up other analysts' large queries](bugs/endless-large-query.md) | fixed |
| [the leader's planner had no bound on its heap](bugs/planner-heap.md) | fixed |
| [a small query failed because another's plan filled the heap](bugs/plan-fails-beside-a-greedy-one.md) | fixed by [a second fix](bugs/honest-plan-fails.md) |
| [a greedy plan in a nearly full heap started again for ever](bugs/greedy-plan-never-blamed.md) | fixed |
| [small queries of a relation with 900 appends failed for want of heap](bugs/many-appends-fill-the-heap.md) | fixed |
| [a node with little memory joined, and answers were deleted](bugs/small-node-deletes-answers.md) | fixed |
| [one analyst's large replies broke the leader's links](bugs/large-replies-break-links.md) | fixed |
| [control characters made a listing larger than its reservation](bugs/escapes-swell-listings.md) | fixed |
| [another analyst's snapshot kept a stage on a poor plan](bugs/outsiders-snapshot-pins-a-plan.md) | fixed |
| [a snapshot could have shown two values for one key](bugs/snapshot-of-a-copied-count.md) | fixed |
| **The compiler and the planner** | |
| [a second query split the first one's components](bugs/components-over-a-rebuilt-view.md) | fixed |
| [A broadcast table was dropped just after its lost parts had been rebuilt](bugs/rebuilt-broadcast-is-dropped.md) | fixed |
| [each append started a running components query again](bugs/appends-restart-a-query.md) | fixed |
| [a table that had left the cache was neither evicted nor waited for](bugs/held-tables-outside-the-cache.md) | fixed |
| [a recursion that needed over 1,000 indexes built them for ever](bugs/thousand-indexes.md) | fixed |
| [a plain join was planned again for ever](bugs/join-planned-for-ever.md) | fixed |
| [a relation called `after` made a query run for ever](bugs/relation-named-after.md) | fixed |
| [a rule with two equations such as `x = x + 1` could not be planned](bugs/equations-that-cancel.md) | fixed |
| [a test on a path's length was dropped](bugs/false-bound-on-path-lengths.md) | fixed |
| [a witness inside a `sum` or `count` counted rows twice](bugs/witness-doubles-a-sum.md) | fixed |
| [a variable that `=` binds was taken for a witness](bugs/group-taken-for-a-witness.md) | fixed |
| [a witness hid an error inside its aggregate](bugs/error-hidden-by-a-witness.md) | fixed |
| [an error in the group of a `count` or `sum` was hidden](bugs/error-hidden-in-a-count-group.md) | fixed |
| [`remove-unused-columns` hid an overflow inside a recursion](bugs/error-hidden-by-an-unused-column.md) | fixed |
| [`match-components` left a failing relation underived](bugs/error-hidden-by-components.md) | fixed |
| [a long formula failed for a row that its rule leaves out](bugs/guarded-formula-fails.md) | partly fixed |
| [a recursive rule with eleven counts was refused](bugs/many-counts-in-a-recursion.md) | fixed |
| [each round of a recursion derived its aggregates' inputs again](bugs/inputs-derived-in-each-round.md) | fixed |
| [`.override` took out the rules of an instance inside the base](bugs/override-reaches-into-instances.md) | fixed |
| [some passes were trusted not to hide errors](bugs/exempt-passes.md) | narrowed, proved and tested; no hidden error was found |
| [`views` counted every copy of a row, and `load` gave a bound for a known count](bugs/row-counts-in-listings.md) | fixed |
| [a lost node's joins and bytes dropped out of a query's totals](bugs/lost-nodes-usage.md) | fixed, but for work that no surviving node had heard of |
| [the time left was too low](bugs/time-left-too-low.md) | fixed |
| [an `.input` of a stored relation was ignored](bugs/input-ignored.md) | fixed |
| [the message of an `.error` sometimes had no values](bugs/assertion-without-values.md) | fixed |
| [a `number` took the type of its context](bugs/types-from-context.md) | fixed |
| [`range(-0.0, 0.0)` was empty](bugs/range-between-zeros.md) | fixed |
| [one pattern stopped every node](bugs/pattern-never-compiles.md) | fixed |
| [a valid pattern was refused](bugs/pattern-escape-refused.md) | fixed |
| [a pattern hid its repeats in what looked like a class](bugs/repeats-hidden-in-a-class.md) | fixed |
| [whether a `match` passed its bound depended on the plan](bugs/costly-match-depends-on-the-plan.md) | fixed |
| [checking a program ignored its time limit](bugs/checking-ignores-its-limit.md) | fixed |
| [included programs merged their relations of one name](bugs/included-programs-merge.md) | fixed |
| [`.only` dropped checks of the data that was read](bugs/only-drops-checks.md) | fixed |
| [`--only` added to a program's `.only`](bugs/only-option-adds.md) | fixed |
| **Stores, spills and memory** | |
| [One crash split components that have self-loops](bugs/self-loops-split-components.md) | fixed |
| [A sum of over 2^31 values wrapped round](bugs/sum-of-billions-wraps.md) | fixed |
| [A damaged spill gave a wrong answer, and an unreadable one failed the query](bugs/damaged-spills.md) | fixed |
| [Many relations in many partitions outgrew `--memory`](bugs/small-blocks-pass-the-memory-bound.md) | fixed |
| [Keys that were chosen to collide stalled workers, loads and the leader](bugs/colliding-keys.md) | fixed |
| [One long symbol in many rows failed a query](bugs/one-long-symbol.md) | fixed |
| [On a slow disk, partitions that took turns recovered from "a message was lost" for ever](bugs/turns-on-a-slow-disk.md) | fixed |
| [An inbox that overflowed to a slow disk could hold up heartbeats](bugs/inbox-holds-up-heartbeats.md) | fixed |
| [A stage was overdue too early, and stopped being so](bugs/overdue-stages.md) | fixed |
| [Without TLS, frames and loaded blocks had only TCP's checksum](bugs/unchecked-frames.md) | fixed |
| [A stage was given up although the holders of its input were back in two seconds](bugs/stage-given-up-at-once.md) | fixed |
| **Recovery** | |
| [on 200 machines, congestion looked like sick links](bugs/congestion-looks-like-sick-links.md) | fixed |
| [among 1,000 nodes, health checks swamped the leader](bugs/health-checks-swamp-the-leader.md) | fixed |
| [a rebuild looked up its rules in another program](bugs/rebuild-names-another-programs-rules.md) | fixed |
| [a healthy node was called sick after another machine died](bugs/link-to-a-dead-node.md) | fixed |
| [a crash repeated all of a long firing](bugs/long-firing-redone.md) | fixed |
| [`lost_seconds` left out an interrupted firing](bugs/lost-seconds-understated.md) | fixed |
| [parked rows were never freed](bugs/parked-rows.md) | fixed |
| [inboxes and send buffers could exhaust a node's heap](bugs/buffers-outside-the-budget.md) | fixed |
| [the watchdog had never met a real stuck thread](bugs/watchdog-untested.md) | fixed |
| [an owner and its backup that restarted together lost the whole stage](bugs/both-holders-restarted.md) | fixed |
| [nodes that returned were given other partitions than before](bugs/another-even-placement.md) | fixed |
| [handovers waited for checkpoints that never came](bugs/handovers-starved.md) | fixed |
| [a crash in a long index build costs over a minute](bugs/crash-in-an-index-build.md) | fixed |
| [handovers waited for fixed times, whatever they would gain](bugs/handover-waits.md) | fixed |
| [a handover that had waited long could begin a stage of minutes again](bugs/handover-undoes-minutes.md) | fixed |
| [a slow leader evicted every other node](bugs/slow-leader-evicts-everyone.md) | fixed |
| [a node whose disk had been full stayed idle for the rest of a query](bugs/idle-after-a-full-disk.md) | fixed |
| [`lost_seconds` left out handovers, unsaved work and long outages](bugs/lost-seconds-leaves-out-handovers.md) | fixed; what seemed missing after one long firing was the pace of the processes |
| [a crash in components slowed the later stages, unreported](bugs/restored-parents-are-worse.md) | fixed |
| [small queries reported over a minute lost after every node had been killed](bugs/invented-outage.md) | fixed |
| [`lost_seconds` left out an outage if a wall clock was far off](bugs/outage-left-out.md) | fixed as far as is possible |
| [with racks, a drain can wait for a long stage to end](bugs/drain-waits-for-a-long-stage.md) | fixed |
| [a node that is back can own nothing for over 100 seconds](bugs/partitions-return-late.md) | partly fixed |
| [the loss of a node sent a query back to the queue](bugs/lost-node-requeues-a-query.md) | fixed |
| [a new leader gave up a long recursion](bugs/new-leader-replans.md) | fixed |
| [undoing a drain changed owners without an epoch](bugs/owners-changed-within-an-epoch.md) | fixed |
| [one lost batch stopped all checkpoints](bugs/vanished-batch.md) | fixed |
| [a node that kept pausing was never evicted](bugs/stuttering-node.md) | fixed |
| [a single pass went without checkpoints on a hopeful forecast](bugs/checkpoint-forecast.md) | fixed |
| [half a minute after any epoch, no lost checkpoint was looked for](bugs/epoch-forgets-what-was-saved.md) | fixed |
| [after a crash as links sealed, some partitions were never saved again](bugs/sealed-links-lose-their-backup.md) | fixed |
| [a long firing's marks grew with the number of rules](bugs/marks-repeat-the-fact.md) | fixed |
| [work went on unsaved while a backup refused checkpoints](bugs/refusing-backup.md) | fixed |
| [a new leader evicted an index that a running query needed](bugs/new-leader-evicts.md) | fixed |
| [a sealed table was dropped while its holders restarted](bugs/sealed-table-not-awaited.md) | fixed |
| [two disks that are lost at once cost the whole stage](bugs/two-disks-lost-at-once.md) | partly fixed |
| [two restarts at once among three queries could cost just over a minute](bugs/both-holders-among-queries.md) | fixed |
| [after a fault, a flood of symbols took minutes to fail](bugs/symbol-flood-after-a-fault.md) | fixed |
| [on busy cores, "a message was lost" with no fault](bugs/delay-taken-for-a-lost-message.md) | partly fixed |
| [a run of crashes costs over a minute each when state is spilled](bugs/crashes-with-spilled-state.md) | fixed in the simulator, but open on real processes; no test |
| [crashes cost over a minute when memory or processors are short](bugs/crashes-under-overload.md) | partly fixed; each case has its own entry |
| [a crash could fail a query that holds many symbols](bugs/inherited-symbols.md) | fixed |
| [a checkpoint that had lost a few seconds cost the whole stage](bugs/discarded-rows.md) | fixed |
| [vectors that were given up made a query 96 seconds late](bugs/node-away-for-minutes.md) | fixed |
| [a few ambushed seeds miss the deadline](bugs/slow-ambushed-seeds.md) | fixed |
| [a crash costs over a minute on starved processors](bugs/starved-processors.md), where small queries once lost 84 s | partly fixed |
| [two drills miss promise 4 by a second](bugs/handovers-between-crashes.md) | fixed |
| **Backups and the nodes' files** | |
| [an analyst overwrote another's finished backup](bugs/backup-overwritten.md) | fixed |
| [a link with the name of a backup's marker emptied any file](bugs/backup-marker-link.md) | fixed |
| [a backup's entry in its parent folder was not synced](bugs/backup-not-synced.md) | fixed |
| [a backup could not be restored because of a column's name](bugs/restore-column-names.md) | fixed |
| [reading Parquet ended nodes, and called sound backups damaged](bugs/parquet-heap.md) | fixed |
| [a backup of many files could not be committed](bugs/backup-of-many-files.md) | fixed |
| [a load read the cluster's secret through a swapped link](bugs/swapped-link.md) | fixed |
| [a link into another mount namespace passed the check of `--allow`](bugs/link-into-another-namespace.md) | fixed |
| [with `--on-nodes`, a file's name came from a link's target](bugs/names-from-link-target.md) | fixed |
| [a file that changed during its load gave a mixture](bugs/file-changed-during-load.md) | fixed |
| [nodes mixed copies of a file that differed between the samples](bugs/copies-differ-between-samples.md) | fixed |
| [a large data set was backed up, and its restore passed a limit](bugs/restore-too-large.md) | fixed |
| [a row with more than 8 MiB of symbols could not be backed up](bugs/backup-row-too-wide.md) | fixed |
| [dropping a relation fails a backup that is under way](bugs/drop-fails-backup.md) | not a bug |
| [any analyst could fill the file system of `--backups`](bugs/backups-fill-their-disk.md) | fixed |
| [each task of a load on the nodes looked at every file](bugs/many-files-quadratic.md) | fixed |
| [lengths inside a Parquet page, or in HDF5's metadata, were trusted](bugs/lengths-are-trusted.md) | fixed |
| [a data set with over 8 MiB of names could not be restored](bugs/restore-many-names.md) | fixed |
| **Files, clients and the rule library** | |
| [Files in HDF5 2.0's own format were refused](bugs/hdf5-version-2.md) | fixed |
| [A load on the nodes left out rows that only the planning node lacked](bugs/planning-node-lacks-a-file.md) | fixed |
| [A load left out a snapshot that only the planning node lacked](bugs/planning-node-lacks-a-snapshot.md) | fixed |
| [An append added nothing when only the planning node lacked the new snapshots](bugs/append-of-nothing.md) | fixed |
| [A load with thousands of missing inputs made tasks too large to send](bugs/check-too-large-to-send.md) | fixed |
| [Parquet with Hadoop's LZ4 was called damaged](bugs/hadoop-lz4.md) | fixed |
| [A stripped snapshot was loaded with its order unchecked](bugs/stripped-snapshot.md) | fixed; impossible for made-up files |
| [The console did not notice flipped bits on plain HTTP](bugs/console-unchecked-http.md) | fixed |
| [The console seemed to show no marked snapshot](bugs/console-showed-no-snapshot.md) | not a bug: a race in the checking script |
| [Reading wide HDF5 on a node ended the node](bugs/hdf5-heap.md) | fixed |
| [Bit shuffle with LZ4 gave wrong values](bugs/bit-shuffle-last-block.md) | fixed |
| [HDF5 files with addresses of four bytes were refused](bugs/narrow-hdf5-addresses.md) | fixed |
| [a flipped bit in an HDF5 heap went unnoticed](bugs/hdf5-heap-unchecked.md) | fixed |
| [an HDF5 attribute of unusual precision was misread](bugs/hdf5-attribute-precision.md) | fixed |
| [A valid HDF5 compound of many members was refused](bugs/wide-compound-refused.md) | fixed |
| [An HDF5 compound with an opaque member was called damaged](bugs/opaque-member.md) | fixed |
| [A load took minutes to report that the cluster had failed](bugs/load-fails-slowly.md) | fixed |
| [The smallest floats printed with a digit too many](bugs/tiny-floats.md) | fixed |
| [`gadget4-trees` gave other trees than GADGET-4 for several particle types](bugs/gadget4-several-types.md) | fixed |
| [`lineage` missed a repeated halo id](bugs/lineage-repeated-id.md) | fixed |
| [A tie in merit was broken by rounding](bugs/merit-tie.md) | fixed |
| [Planning the load of 900 snapshots filled the heap](bugs/many-snapshots-fill-the-heap.md) | fixed |
| [`mergers` compared total masses in a run with stars](bugs/mergers-without-stellar.md) | fixed |
| [`mergers` compared total masses if no loaded snapshot had stars yet](bugs/stars-yet-to-form.md) | fixed |
| [Two runs in one folder were loaded as one](bugs/two-runs-mixed.md) | fixed |
| [A snapshot that was not in group order was cut into haloes](bugs/unordered-snapshot.md) | fixed |
| [`--types` could not load a snapshot from which other types were left out](bugs/order-check-needs-every-type.md) | fixed |
| [Python dropped a whole data set for an empty relation name](bugs/python-empty-name.md) | fixed |
| [Python loaded masked values, and rounded long doubles](bugs/python-masked-values.md) | fixed |
| [Python gave `z` the values of `Z`](bugs/python-wrong-column.md) | fixed |
| [Python loaded labels in place of values](bugs/python-loads-labels.md) | fixed |
| [Fetching someone else's query could overwrite any file in or beside the folder](bugs/fetch-chooses-files.md) | fixed |
| [With no locale, arguments were changed](bugs/arguments-without-locale.md) | fixed |
| [Printing to a full disk exited 0](bugs/lost-standard-output.md) | fixed |
| [A power cut emptied a fetched answer](bugs/unsynced-output.md) | fixed |
| [Text pages of the API changed symbols](bugs/text-page-symbols.md) | fixed |
| [Dropping a relation hid that trees were out of date, or locked them](bugs/drops-and-stale-relations.md) | fixed |
| [A download of a stored relation lost rows, or mixed two versions](bugs/stored-pages.md) | fixed |
| [The console's downloads changed symbols](bugs/download-symbols.md) | fixed |
| [`run` and `query` disagreed about a relation with both a file and a `--fact`](bugs/fact-and-file.md) | fixed |
| [Python changed the values of parameters](bugs/python-parameters.md) | fixed |
| [Python took named tuples by position](bugs/python-named-tuples.md) | fixed |
| [Python's `load_files` read files by the wrong schema](bugs/python-schema-includes.md) | fixed |
| [The API ignored a misspelt field of a submission](bugs/unknown-submission-field.md) | fixed |
| [The shell kept rules that were commented out](bugs/shell-blank-line-in-comment.md) | fixed |
| [the shell kept other rules than it was given](bugs/shell-loses-statements.md) | fixed |
| [Some symbols did not read back from text](bugs/text-read-back.md) | fixed |
| [A misspelt option of an input was ignored](bugs/unknown-input-option.md) | fixed |
| [A misspelt option of an output was ignored](bugs/unknown-output-option.md) | fixed |
| [Stars and velocities were loaded for only some snapshots](bugs/stars-of-some-snapshots.md) | fixed |
| [An HDF5 file was loaded while it was half written](bugs/unfinished-hdf5.md) | fixed |
| [Stripped files gave stars no mass, and appends left relations with only some snapshots](bugs/made-up-stellar-masses.md) | fixed |
| [Appends mixed particle types and kinds of halo, and wind cells counted as stars](bugs/mixed-appends.md) | fixed |
| [Masks in text, numbered names, joined files, unknown ids and a repeated id went unnoticed](bugs/unseen-relatives.md) | fixed |
| [A full disk left old and new outputs side by side, and `-q` hid a relation that was left out](bugs/outputs-replaced-in-part.md) | fixed |
| [two outputs that named one file in two ways overwrote each other](bugs/outputs-share-a-file.md) | fixed |
| [The command hung when one connection died silently](bugs/silent-connection-hangs-command.md) | fixed |
| [Names of columns and files were matched too loosely](bugs/loose-names-in-files.md) | fixed |
| [A header that begins with `#` shifted the columns, or cost the first row](bugs/commented-header.md) | fixed |
| [Files that were missing from an input were left out](bugs/missing-input-files.md) | fixed |
| [A quoted line break in a large file made a row up](bugs/quoted-line-break.md) | fixed |
| [Damage in a gzip file dropped the rest of it](bugs/gzip-members.md) | fixed |
| [An HDF5 dataset of a named type was refused](bugs/hdf5-named-type.md) | fixed |
| [HDF5 strings lost every byte above 127](bugs/hdf5-strings.md) | fixed |
| [HDF5 chunks that skipped a filter, or were never written, gave garbage](bugs/hdf5-skipped-filters.md) | fixed |
| [A resizable HDF5 dataset was read as other values](bugs/hdf5-growing-dataset.md) | fixed |
| **The checks** | |
| [Work could fail for a shortage that had ended long before](bugs/late-failure-after-a-shortage.md) | fixed |
| [The simulator took further cuts of a join for a restart](bugs/cuts-taken-for-a-restart.md) | fixed |
| [Four failures came late on a starved machine](bugs/late-failures.md) | three deadlines are fixed; the rest was the command's start, and work |
| [`bin/fault-run` could kill a process that was not a node](bugs/fault-run-kills-a-stale-pid.md) | fixed |
| [Nine doctored records passed every outside checker](bugs/checkers-pass-doctored-records.md) | fixed |
| [The simulator excused too much, and could not see a restart](bugs/simulator-excuses.md) | fixed |
| [The checkers still excused more than the promises allow](bugs/checkers-excuses-reviewed.md) | fixed |
| [A restored data set is unreadable after its holders restart](bugs/unreadable-after-two-restarts.md) | fixed |
| [A small query failed because the leader's heap was full](bugs/honest-plan-fails.md) | fixed |
| [A new cluster waited for a node that had joined and died](bugs/expected-node-lost.md) | fixed |
| [More than eight heavy queries ran at once](bugs/more-than-eight-heavy-queries.md) | fixed |
| [A load kept blocks from a file that then failed its check](bugs/blocks-stored-before-their-check.md) | fixed |
| [`match` took all bytes that are not UTF-8 for the same](bugs/match-confuses-bytes.md) | fixed |
| [`cluster drain` called a node drained that was not](bugs/waived-node-called-drained.md) | fixed |
| [A drained node that kept running prevented repartitioning](bugs/drained-node-blocks-repartitioning.md) | fixed |
| [A token expires by the clock of the node that is asked](bugs/token-expires-by-one-clock.md) | fixed |
| [Suspended queries went ahead of other analysts' queued ones](bugs/suspended-queries-jump-the-queue.md) | fixed |
| [A query's time in the queue was charged to a crash](bugs/queue-charged-to-a-crash.md) | fixed |
| [A node of 0.1.0 was refused, and logged no reason](bugs/old-node-refused-silently.md) | fixed |
| [The fault run charged a starting node with its own memory](bugs/monitor-measures-its-parent.md) | fixed |
| [`FaultRunTest` could fail by chance on a busy machine](bugs/fault-run-margin.md) | partly fixed; what is left has no test |

### Findings with no entry of their own

None of these has a test that is expected to fail. Each links the page that records it, if there is one. *Not tried* means that no fix was tried.

| finding | state |
| --- | --- |
| **Lost data** | |
| [damage to every copy of a block, beyond what their parity mends, loses it](bugs/unread-rot.md) | by design |
| [a third loss, before the first is repaired, can cost data](runs/scale-runs.md) | by design |
| **Wrong answers and figures** | |
| [the reference evaluator shares the parser, checker and digest with the engine](decisions/reference-evaluator.md), and [Soufflé was never run](decisions/front-end.md) | a blind spot; [aggregates](bugs/witness-doubles-a-sum.md) have gained an independent check, and [a second evaluator](decisions/reference-evaluator.md#a-second-opinion) was run once and found nothing |
| **Files** | |
| the blocks of [a load of 900 snapshots](bugs/many-snapshots-fill-the-heap.md) may pass the coordinators' share for an open load | by design: it was run, and needs nodes of 2G |
| **Security** | |
| analysts can read each other's data | by design |
| **Crashes, hangs and slow queries** | |
| [a stage that derives a hundred relations may not fit a small node's heap](../docs/reference/limits.md#the-heap) | by design: the query fails alone |
| [a deep recursion whose index exceeds the page cache all but stops](decisions/deep-graph.md#still-open) | only slow, by [a factor of 35](decisions/beyond-memory.md) if its ids are random |
| [some shapes of rule](../docs/guide/fast-rules.md#shapes-that-stay-expensive), and [one-way labels on a long path](runs/sharing-runs.md), may not end in any useful time | only slow |
| [a plan can drop a cut of a join, and derive it again](bugs/cuts-taken-for-a-restart.md) | only slow |
| [one very slow machine sets everyone's pace](decisions/overload.md) | only slow |
| [keys that are chosen to collide can fill one partition](bugs/colliding-keys.md) | only slow |
| [snapshots of components show little until the last stage](decisions/components.md) | by design |
| [closing a coordinator's log can hang](bugs/late-steps-of-ratis.md#the-other-fixes-of-ratis) | known in Ratis, and never seen here |
| [the clients of a refused node of 0.1.0 are given no reason](bugs/old-node-refused-silently.md) | no fix is possible |
| **Promise 4** | |
| [an upgrade starts unfinished queries again](decisions/cluster-identity.md), and [a query that yields memory or disk repeats its work](decisions/disk-space.md) | by design |
| **Changed, but not shown to be the cure** | |
| [false "a message was lost" recoveries under 21 heavy queries](decisions/limits.md), and [24 of them with no fault](runs/outside-checks.md) | [a further cause](bugs/turns-on-a-slow-disk.md) is fixed; neither run was repeated |
| [a flood of symbols took minutes to fail after a fault](bugs/symbol-flood-after-a-fault.md) | fixed on one machine; the run on separate machines was not repeated |
| [a leader evicted all 23 healthy nodes](decisions/failure-detection.md) | the detector has a test; the sequence was never played again |
| [a leading node of 448M held 480 MiB, and a snapshot vanished](runs/outside-checks.md) | the cause of each is a guess |
| [`lost_seconds` reached 96 on 1,000 nodes with a starved host](runs/scale-runs.md) | rests on one later run |
| [a healthy leader was replaced during an index build](decisions/replacing-coordinators.md) | seen once, never reproduced |
| [a query was recovering for 64 s after a power cut](decisions/runs-of-crashes.md) | seen once; the change was timed only in the simulator |
| [one seed of a run of crashes on 24 nodes cost 66 s](bugs/another-even-placement.md) | the seed passes now; its cause was not traced |
| **Never explained** | |
| [`FaultRunTest` broke off with an exception after 58 s](bugs/fault-run-margin.md#one-failure-that-was-never-explained) | seen once, never reproduced |
| [a leader exited without a word under 99,000 facts](decisions/limits.md) | seen once; [112 more such queries](runs/checks-on-one-machine.md#three-events-that-were-never-explained-tried-again) did not show it |
| [two nodes exited after an eviction, and a leader committed nothing for 13 s](runs/outside-checks.md) | each seen once; [14 more evictions](runs/checks-on-one-machine.md#three-events-that-were-never-explained-tried-again) ended no node |
| with one coordinator emptied and another restarted, the third called no election for 37 s | seen once, before the fixes of the log; [288 more tries](decisions/coordinators.md#two-stalls-that-were-seen-once) did not show it |
| no node answered after one restart from a power cut, on a very busy machine | seen once; [26 more power cuts](decisions/coordinators.md#two-stalls-that-were-seen-once) did not show it |
| [an epoch stalled components for 22 s on 200 machines](runs/200-machines-with-tasks.md#what-stands-in-the-way), and a restarted coordinator logged that its log was out of use | each seen once |
| [an index was built again after two nodes restarted at once](runs/checks-on-one-machine.md) | seen once; [a possible cause](bugs/sealed-table-not-awaited.md) is fixed |
| [a whole host's nodes were evicted at once, and links broke between them as they returned](decisions/scale.md) | not traced, no test; [a trial on 21 nodes](runs/checks-on-one-machine.md#three-events-that-were-never-explained-tried-again) evicted several at once only after 12 s without a packet |
| [the outside check's throughput fell by a third](runs/outside-checks.md); [second runs on 1,000 nodes were three times as slow](runs/performance-of-0.1.md#1000-nodes) | only slow |
| [a first run of components sent twice the bytes, and a leader had 1,205 files open](runs/scale-runs.md); [one search for a giant in ten takes twice its time](decisions/scale.md) | only slow |
| **Gaps in the checks** | |
| three tests of the log fail if their leader steps down under them, as it did at a load average of 430 on 32 cores | seen once; they need processors of their own |
| `bin/simulate full-size` [takes shortest paths for a thin recursion](decisions/after-a-loss-among-many.md#what-was-not-built-and-wrong-guesses) after 1,024 hops, and then runs on one worker | not tried |
| [the drill `NARROWED_JOIN` stopped catching its planted flaw](decisions/strict-checks.md) | never explained |
| a restart beside a paused leader, and a second kill during a recovery, count as several machines at once | [each still excuses a minute](../verification/README.md#how-promise-4-is-judged) |
| [the simulator has no real log, paging or processors](../verification/simulator.md#what-it-cannot-see) | by design |
| the systemd unit, the Slurm script and ARM64; [files that AREPO itself wrote](decisions/raw-output.md); [backups on a network file system](decisions/release.md) | no test |
| repartitioning at size, billions of rows from files, and eight analysts at full size | never run to the end |
| the outside check on separate machines, with these fixes, or for a whole hour | never run |
