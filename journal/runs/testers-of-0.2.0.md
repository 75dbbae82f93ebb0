# Testers of 0.2.0 and of its fixes

**Every part that was examined had new bugs, and so did the fixes.** Six testers, all models that wrote none of the code under test, made 53 finds on real processes. Most have
an entry under [Bugs](../README.md#bugs).

| the tester's part | build | finds | what held |
| --- | --- | --- | --- |
| a record of clients under faults | 7143d708 | 6 | 127 reads against numpy and scipy, 77 changes, and 28 large queries, of which 20 met a recovery |
| clients, language and readers, with no fault | 7143d708 | 16 | 14 library programs under `--only`, tags and includes |
| the operator's tools | 7143d708 | 10 | about 95 comparisons across recoveries, drains, refreshes and restores |
| the fixes of readers, optimiser and clients | with fixes | 8, of which 6 were regressions | about 1,170 random programs, with the passes on and off |
| the fixes of coordinators and catalogue | with fixes | 6, of which 1 was a regression | 146 appends and 31 restores under eight faults |
| the fixes of refresh and language | with fixes | 7, of which 4 were regressions | 142 programs with `if`, and 66 near the passes' conditions |

The record was held against 132 promises. It showed 13 broken and 75 held, and did not check 44. "Held" is thin evidence: several clusters shared four cores, many promises met one
probe, and both histories were stopped before their last reading. No record has been made of the build with the fixes.

## Seen, and not traced

- A link that drops large packets stalled a query for over 65 s in 3 of 12 tries, on busy cores.
- On starved cores, a restart of five nodes took over 90 s, and a query reported 110 lost seconds.
- On a node of 500M, the twentieth query with a program of 500 KB never gave its status. At 320M, 126 of 150 tiny queries at once failed and did not wait.
- A backup in a folder named `0=5` was refused at its restore.
- The pragma that disables passes accepts `error-checks`, and a division by zero then drops rows.

## Leads that nobody has tried

- `move` onto a dead coordinator's name may let one process vote twice. An interrupted `init` may leave credentials with no TLS key.
- A restore drops a recipe's quota and time limit. An unreadable mirror of a lone log may block both a start and `recover`.
- Queued queries may stall once kept answers pass three quarters of their budget.
- Under a new leader, the quota leaves out rows that were already collected, and repeated joins count again.
- Relays, systemd, 200 nodes, and the fixes of `job` and of the disks met no tester on real processes.
