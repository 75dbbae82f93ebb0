# Testers of `d16884d6` and of its fixes

**Four testers made twelve finds on real processes, of which two were losses and one a wrong answer.** Both losses followed a `recover` from an older log. All testers were models that wrote none of the code under test.

| the tester's part | finds | what held |
| --- | --- | --- |
| a record of clients under faults | A table file that is cut short ends its node. | 132 faults, 24,470 requests, and 14 large answers that were compared whole with scipy or numpy. Of the 132 promises, 40 held, 61 held in part, one was broken and 30 were not checked. |
| clients, the console and the library | A save forgot an input, and stayed current. Three minor finds concerned units of time and pandas. | About 1,400 random programs and refreshes, 2,000 steps of saves and appends, 280 questions to `why`, and 110 files that were written and read back. |
| the operator's tools | `recover` called a merged data set lost, and a second `recover` rolled one back. An abandoned load blocked drains, and `--max-quota 0` was refused. | 216 operations through about twelve drains, moves and recoveries, and three upgrades from 0.2.0. |
| one crash in each kind of long stage | A late crash repeated an index build's pass, a crash cost a load over a minute, and `lost_seconds` was too high. | [The other cells of that table](cost-of-one-crash.md). |

## Testers of the fixes

**Four more testers made nine finds. One was a loss, and five were regressions.**

| the fixes of | finds | outcome |
| --- | --- | --- |
| `recover`, copies and upgrades | [Each new leader adopted a record again](../bugs/record-adopted-again.md), and so lost a sound relation. An earlier fix had made this likely. | fixed |
| saves, readers and the console | [A wrong provenance](../bugs/edited-part-called-the-library.md). Four regressions: the order of restores, a download's offer, drafts without TLS, and runs with few types of particle. | fixed |
| seals and counts | A long ordering [became slower](../bugs/long-seal-without-a-checkpoint.md). Eighteen runs with 36 faults were all exact. | kept, as a cost |
| those corrections | A second `recover` [briefly adopts an outdated record](../bugs/second-recover-rolls-back.md). A regression [skipped sound refreshes](../bugs/refresh-ignores-its-own-output.md). | The first is open. The second was corrected, and only its author reran its script. |

## Seen, and not traced

- A load's command that was stopped for 110 s, while a node was wiped, gave up as soon as it resumed.
- One index build made no visible progress for 45 s, with no fault.
- Replacing every snapshot does not bring back a `member` that was dropped.
- `columns="0:2"` with whitespace does not skip lines that begin with `#`.

Real systemd, a running Prometheus, NFS, wrong clocks and a slow third holder met no tester on these builds.

## Two hundred nodes on one machine

Each node had 448M and one thread, with `--failure-timeout 6s` and `-XX:TieredStopAtLevel=1`, on 32 cores that other work shared. All were up in 59 s, and two million edges loaded in about 40 s.
Shortest paths took 40 s with one worker killed, and reported 14 s lost. All 386,144 rows equalled those of Dijkstra's algorithm, and no other node exited or was evicted.
