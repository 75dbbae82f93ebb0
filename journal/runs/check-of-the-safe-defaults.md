# Checking identities, versions and three copies from outside

**Overtaken.** [The check of 0.2](check-of-0.2.md) is later.

`init` and `recover`, coordinators that grow, versions, and three copies in racks all arrived together. Someone who wrote none of them made this check.
No answer was wrong, and no acknowledged data was lost, in 160 faults and 2,918 queries. It found [one new bug](../bugs/drain-waits-for-a-long-stage.md).
[The list](verdicts-before-0.2.md) has each promise's verdict.

## What the checkers gained

The *history* checker is in Python, and is not part of this repository. Its 19 checks were kept, and two were added. All 21 noticed a doctored record.

- Every drop, replacement and drain that has acted is sent again, at once or up to 90 s later, with its old version and with a new id or none. Only the version can then refuse it.
- A slow replacement runs while its data set is dropped, loaded and derived anew. The new rows must stay, and the refused query's answer must be exact. After an append, a query of the saved relation must be refused.
- A cluster grows from three hosts to five under load, with a fault just after each node joins.
- A rack is destroyed while loads go on. On five hosts, a coordinator restarts while another is away. A new query must complete before the victims return.
- Two hosts are destroyed, or one is destroyed and every stored file of another is overwritten. Only a whole status promises three copies, so loads and saves are held back until the blow. Queries run on.
- Every node is killed, most logs are deleted, and the latest is recovered. Loads and saves are held back likewise. The old tokens must be refused.

It allows three things that it did not, all documented. A query whose save was refused has outputs. After two hosts are destroyed, the answers that the status names as lost are deleted.
After that fault or `recover`, a query may go back to a sealed stage, which none did.

`bin/fault-run` gained `--hosts-per-rack` and `LOSE_RACK`. Without racks it makes the same faults as before, so `FaultRunTest` keeps its schedule.
It does not grow a cluster or destroy two hosts: its clients have fixed addresses, and cannot be held back.

## The runs

The commits are those of the engine. No seed was run twice.

| run | commit | seed | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| `bin/fault-run`: racks, TLS | `cce7601e` | 9116 | 15 | 219 | Five delays under promise 4, of 69 to 282 s, and 47 excuses. Ten recoveries followed no fault: one node "went silent" |
| history: two hosts | `cce7601e` | 9123 | 11 | 210 | None. Three faults were skipped, since loads and saves had not ended within a minute |
| history: two hosts, `recover` | `33d3de84` | 9133 | 16 | 389 | None |
| history: racks, partitions | `33d3de84` | 9132 | 16 | 307 | The drain. A query that met eight faults reported 69 s lost |
| history: three coordinators | `33d3de84` | 9134 | 45 | 481 | A command gave up while no node was listening |
| history: growth, most kinds | `33d3de84` | 9131 | 43 | 1,059 | Likewise |
| `bin/fault-run`: 500K rows | `2aee4f1f` | 9145 | 14 | 253 | None. Seven excuses |

The first four shared four cores with at least one other cluster for much of their time. The last three had 5 to 15 cores of a busy machine. The histories came before the last fixes to `recover` and to elections, which only the last run has.

Three earlier runs are not counted:

- Seed 9100 stopped on a mistake in the checker.
- Seed 9101, of six faults, reported that two forged tokens were served. That was the checker too: while it signed in again after `recover`, it briefly held the operator's token, and its forgery left that unchanged.
- Seed 9113 was stopped after three faults in seven minutes. Its nodes shared one scheduling group beside two other clusters, and one took 68 s to start. Queries reported up to 190 s lost, and nothing else was wrong. Each node then got a session of its own.

## Reproductions of mended bugs

Of the 62 scripts for lost data, wrong answers and slow recoveries, 54 passed and none showed its bug. They ran on `cce7601e`, `33d3de84` or `2aee4f1f`.
Those that speak plain HTTP now send bound tokens. TLS would have made them pass for nothing: a paused node makes no handshake, so no late request would wait in its socket.
Some were given versions, seven hosts so that two are not coordinators, `--copies 2` so that a last copy is still the last, or a private mount.

Three could not set their cases up, and show nothing. Two of them restore old coordinators by deleting `last-seen`, which `recover` has replaced.
The third, a power cut after coordinators were replaced, first ran out of spare hosts, and with two nodes on each host its load waited for the killed nodes.
Five were not run: two that take half an hour, two on promise 4, and one on drains beside short queries.

## Were the changed fault tests as strict?

| change | finding |
| --- | --- |
| Drops need a version | **Weaker, and mended.** The stranger's drop in `bin/fault-run` named none, so a missing check of the owner would have been hidden by a 428. It now names the right one |
| The drills' table was split up | All 113 drills kept their scripts and settings, by a comparison of the two tables |
| `RESUMED_FIRINGS` reads `link` in two sums | The same rows are summed, over a derived relation. Another of its programs still sums over `edge` |
| Random programs name `_` in sums | Such sums now cover more rows |
| `DISKS_TOO_SMALL` allows 16/15 of the input, not 11/10 | The same free bytes, since the input takes half as much again |
| `rotBeyondItsParityAndThenTheLossOfTheOtherMachine` has a third copy | The same damage, and a stronger demand. With two copies, that loss is now a stated limit |
| Three expected failures of `CoordinatorLimitsTest` assert the wait or the loss | They became limits, and were not mended. P46 and P47 hold only outside those limits |
| `REQUEST_AFTER_START_ON_OLD_DISKS` has no waiver | We took this for an easing, and had the old coordinators serve before the workers returned. Neither version caught the flaw `ANOTHER_CLUSTER_IS_ANSWERED` in six seeds, so the drill stayed. `REQUEST_AFTER_WRONG_START` is that flaw's catcher |

The other changed unit tests of the coordinators and of late requests were not read.

Two more of the reproductions passed after this was written, which makes 56, with three not run.
