# A newcomer's reading

**Problem.** Those who wrote the code and the documents cannot see what they take for granted. So a reader who had seen
neither worked from the repository alone, first as an engineer and then as a user.

## Recovery, in the reader's words

> Merging a row twice changes nothing, so recovery need only make sure that nothing is left out. The leader cuts time
> into generations, and every fact remembers the one in which it fired. When counts show that a generation's rows have
> all arrived, each partition covers it. Partitions stream their changes to a backup on another host, with the generation
> that those cover.
>
> When a node dies, the leader commits a new epoch, which voids every message in flight and gives the lost partitions to
> their backups. These load their checkpoints. Every partition then reports what it covers, and the leader commits the
> minimum. Each fact that fired later becomes pending again, everywhere, and fires again. That recreates whatever was
> lost with the node or in transit. Survivors undo nothing, and nobody logs messages. An old or missing checkpoint
> only lowers the minimum, which costs time and never an answer.

`StageCoordinator`, `Rewind`, `GenerationClock`, `Partition` and `CheckpointSender` bear that out, and every class that
ARCHITECTURE.md names exists. The code does more than the reader had gathered:

| the code | the document |
| --- | --- |
| A `Rewind` has two points. Up to the later one, rows for stores are sent only to restored partitions. | Did not say so. It now does. |
| A stage without checkpoints is rewound to its start. | Left that to be inferred. It now says so. |
| Firing waits for a late checkpoint, but not for a backup that is lost or refuses. | Gave the pause with no exception. Mended. |
| A rewind goes to the start if it would need backlog rows that have been discarded (`Partition.earliestRewind`). | Does not say so. |
| The package `recovery` holds only checkpoints. The rewind is in `progress` and `partition`. | Named no class to start from. It now does, and so does the package. |

## Adding a pass

The trial pass dropped a clause that both matches and negates one atom. It took 23 lines and one line in `Optimizer`, and
worked at once, even where it left a relation with no clause. It was not kept. The test was the harder part:

- The only instructions were in a `package-info.java` to which no document pointed.
- The first run failed four times: once with a bare `NoSuchFile`, and three times because the expected plans name every
  pass. The remedy, `-Daccrete.rewrite=true`, was only in a comment of `CompilerTest`.
- Nothing said which inputs a test program may read, or which tests check a pass's answers.
- The glossary lacked *clause*, *goal* and *pass*.

[CONTRIBUTING.md](../../CONTRIBUTING.md#adding-an-optimiser-pass) now has the steps, and the test's failures name the remedy.

## Names that could not be guessed

| name | what it is | now |
| --- | --- | --- |
| `Goal.isMove` | whether the join order must place the goal | `needsOrdering` |
| `Clause.passed` | the variables that later goals still need | `liveVariables` |
| `PartialPartitions` | faults of the network, and nothing to do with hash partitions | `PartialNetworkPartitions` |
| `DenseOption` | an index's keys, beside which a store may keep its values | `DenseKeys` |

Five of the following were [renamed later](../decisions/renaming.md#a-second-reading). These were left, since their first comment explains them: `Trend`, `Rounds`, `OffsetLine`, `HubGoals`, `GrowingSizes`,
`PassProgress` (not an optimiser's pass), `RelayPartitions`, `SealedWork`, `Tuning` beside `Timings`, `WorkIsItsOwners`,
`ExplainedTime`, `Rewind.ahead`, `Stratum.isPlain` and `ProgramStatistics.covering`. Among the documents, `sharing.md`,
`one-of-each.md` and `strict-checks.md` need their line in the contents, and `simulations.md` is easily taken for `simulator.md`.

## The user's trial

The README's demo and cluster, and the tutorial, ran word for word with no failure. The operator's guide was followed with four
`accrete node` processes on loopback, with TLS: credentials, tokens, revoking, metrics, a drain and its undoing, a killed
coordinator's replacement, and its return on an empty folder. systemd and Slurm were not tried.

On the GADGET-4 run, the shell, `-e`, `--param`, `--save-as --replace`, `preview` and `profile` all worked. The answers
matched the run's known figures: 1,249 descendant links, 10,258 pairs of a halo and a later descendant, and main branches
of 21 and 18 haloes.

| what puzzled | what was done |
| --- | --- |
| The guide gave no command that starts a node, except inside the systemd unit. | Added. |
| Just after the start, `cluster status` says that the cluster is degraded, and to start nodes that are starting. | The guide says so. |
| An analyst cannot `--save-as` into a data set that the operator loaded, as the examples do. | The guides give the way round. |
| `load` prints "at most 8" for eight rows, where `datasets` prints 8. | Documented. |
| `views` lists 32,640 rows for an index of 1,360, and two indexes with one description. | Documented. |
| `profile` shows `error#3`, and line numbers with no file. | Documented. |
| `.param cut = 100` is refused as undeclared, since a declaration needs a type. | The command's page has an example. |
| The README prints four unnamed columns of 19-digit numbers. | It names them. |
| `limits` gave a day as "1440 min 0 s". | It is "24 h 0 min". |

**Still open.** `load`, `views` and `profile` would be better mended than documented. The reply to undoing a drain counted all 24
partitions as under-replicated, while 12 were moving and no node was lost. [The second reader](#the-guides) found out why.

## A second reader

Another reader repeated both trials, again from the repository alone.

### Recovery in ten sentences

| | the reader's sentence | checked in |
| --- | --- | --- |
| 1 | The leader cuts time into generations, and a fact is stamped with the one in which it fires. | `GenerationClock`, `PendingFacts.fired` |
| 2 | When two waves show that a generation's batches have all arrived, every partition covers it. | `GenerationClock.observe`, `Partition.drained` |
| 3 | Whenever a partition covers more, it streams its changes to its backup. | `CheckpointSender` |
| 4 | Firing pauses if a checkpoint takes over ten seconds, but not for a lost backup. | `CheckpointSender.lags` |
| 5 | A fault starts an epoch, in which only waves that every partition answered count. | `StageCoordinator.returned` |
| 6 | New owners restore checkpoints, and each partition reports what its state covers. | `Partition.covers` |
| 7 | The leader commits the least of those as the rewind's point. | `StageCoordinator.chooseRewind` |
| 8 | Every fact that fired after that point is pending again, and no store loses a row. | `Partition.rewind` |
| 9 | What the survivors already cover is sent only to the partitions that were just restored. | `Rewind.next` |
| 10 | A young or single-pass stage has no checkpoints, so a crash repeats it from its start. | `CheckpointPolicy` |

Four were not quite right:

- **6.** A state that has missed earlier rewinds may claim no more than the earliest of their points.
- **7.** The rewind goes to the start if it would need discarded backlog rows. ARCHITECTURE.md now says so.
- **9.** The rows go to every partition that was *ever* restored in the stage.
- **10.** A single pass does take checkpoints, once saving is cheap, repeating would be slow, or it has met three faults.

### A pass that was kept

`DropContradictions` drops a clause in which a comparison of constants is false. These are the plans that `explain main-branch`
gives without a data set. The queries were not timed.

| `main_progenitor_by` | stages | scans | recursions |
| --- | --- | --- | --- |
| `history` | 13, and still 13 | 19, now 14 | 3, and still 3 |
| `mass` | 13, now 10 | 19, now 11 | 3, now 2 |

With `mass`, the whole recursion over histories had been computed and then thrown away.

It could have been part of `Normalize`. But that pass promises to preserve errors, so the optimiser checks less after it, and dropping a
clause can leave a failing rule with no reader. As a pass of its own, it gets that check without any code. It runs after inlining, which can
bring two constants together. It does not follow emptiness into a relation's readers, since `Simplifier` does that for each stage.

CONTRIBUTING.md's steps worked at the first attempt. They lacked the command for step 4, the table in ARCHITECTURE.md, and a word on errors.

### Names

| name | what it is | now |
| --- | --- | --- |
| `ProgramStatistics.covering` | analyses what has changed, in place; nothing to do with what a partition covers | `update` |
| `Optimizer.rulesNoLongerWitnessed` | rules whose errors the rewritten program may not meet | `rulesWhoseErrorsMayBeMissed` |
| `canFail`, `mayFail` | on some values; on these inputs | explained in CONTRIBUTING.md |
| `Rewind.ahead`, `Rewind.behind` | a generation; a list of partitions | explained in the record's comment |
| attempt, backlog, drained, parked | terms of recovery | in the glossary |

`Stratum.isPlain` and `Workload.effort` could not be guessed either, but their comments explain them.

### The guides

The README's demo and cluster, and the tutorial, ran word for word. The operator's guide was followed with four processes and TLS: tokens,
revoking, metrics, a drain and its undoing, a coordinator's replacement, its return on an empty folder, and a folder that vanishes.
systemd, Slurm, lost logs, wrong folders and full disks were not tried.

| what puzzled | what was done |
| --- | --- |
| The guide said that `cluster status` shows `under_replicated`. Only `--json` does. | It quotes the words that are printed. |
| Undoing a drain again counted all 24 partitions as under-replicated, and the cluster as degraded. It was healthy five seconds later. | `ReplicaTracker` trusts no report from before a reassignment. The guide says so. |
| `--help` kept the credentials in `/etc/accrete`, but the guide and the systemd unit in a folder below it. | The help follows the guide. |
| The tutorial's results are named `.csv`, but have tabs and no header. It used `-D`, `-F` and `--fact` without explaining them. | Explained. |
| While nodes are still starting, `cluster status` advises starting them. | Left. The guide warns of it. |
