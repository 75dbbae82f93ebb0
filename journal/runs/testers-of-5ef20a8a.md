# Testers of `5ef20a8a` and of its fixes

**Six testers made 25 finds on real processes, and seven of them were regressions of the newest fixes.** All were models that wrote none of the code under test.
One find is open: a large CSV whose quoted fields all begin and end with a line break is refused. [One fix](../bugs/archived-answers-fill-the-share.md) is unconfirmed.

| the tester's part | finds | what held |
| --- | --- | --- |
| a record of clients under faults | 5, with two losses | [167 faults](record-of-5ef20a8a.md) |
| clients and the language, on one node | 5 | 390 random programs and chains of saves, and about 1,500 questions against plain Python |
| the operator's tools | 5, with one backup that could not be restored | five interrupted upgrades, 20 loads under Slurm, and the alerts of four faults |
| the fixes of tokens, archives and `job` | 2 regressions | 2,007 queries, of which 880 were archived, through a lost leader and a lost disk |
| the fixes of readers and refresh | 6, with four regressions | `why` on three wrong old answers, and recognising a run after a restore |
| the fixes of copies, seals and `recover` | 2, with one regression | two long seals through three kills, and about 200 changes with a node paused, dead or full |

No tester tried the fixes of the console, sick nodes, disks, clocks or budgets, nor the corrections that answered these finds.

## Seen, and not traced

- Two of 20 paused nodes never rejoined. One exited with code 129, so a hangup from the tester's own shell is likely.
- One node served an answer just after its query was dropped.
- After `query components -F`, `why` cites the default weight, and denies the file's own row.
- A frame with the columns `a b` and `a_b` loads, but cannot be read without a declaration.
- `rows("infall", ["galaxy", "catalogue.mass"])` also joins on `snapshot`, and gives NaN.
- A float parameter or fact rounds 2^53 + 1 silently.
- Two fault runs on starved cores failed. One broke promise 4, and the other's cluster did not repair itself.

## Leads that nobody has tried

- One failed read of a data set's record may end its salvage after `recover`.
- An input that is appended to and then dropped while a save runs counts as only dropped.
- `recover` does not check that its node is among the coordinators. An `init` that is killed late leaves no TLS key.
- HDF5 attributes start from the root even with `group=`.
- Real systemd, NFS, power cuts and 200 nodes met no tester.
