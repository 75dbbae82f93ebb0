# Testers of `abf34d95` and of its fixes

**Five testers made 32 finds on real processes, two of which were the same bug.** All were models that wrote none of the code under test. Four bugs could lose data or answers, and all four came from earlier fixes that no release has had.

| the tester's part | finds | what held |
| --- | --- | --- |
| a record of clients under faults | 6, with two losses | [about 170 faults](record-of-abf34d95.md) |
| clients, the console and the library | 11 wrong answers, five of them minor | about 2,500 random programs, 1,790 sets of files, and 140 histories of snapshots |
| the operator's tools | 6, with three losses | about 35 full disks, 25 drains and additions under faults, 21 recoveries and 12 restores |
| the fixes of the planner, readers and clients, at `f6283add` | 8, of which five were regressions | 120 random programs, 25 large text files and an upgrade from 0.2.0 |
| the fixes of storage and the catalogue, at `f6283add` | 1 regression, a drain that hung | 16 queries through 49 kills and pauses, 9 recoveries, and 5 repartitionings with open loads |

Three of the regressions came from [the search for negative cycles](../bugs/negative-cycle.md), which was undone. The other finds each have a fix.
No tester tried the third copy of checkpoints, the pins of pages, the fixes of disks, merges and the console, or any fix after `f6283add`. The systemd unit was only imitated.

## Seen, and not traced

- On starved cores, queries reported 72 and 77 lost seconds, the latter after power cuts to every node.
- A node whose every read of a part failed stayed up and unnamed. Requests took up to 24 s, and succeeded. That has since [been fixed](../bugs/unreadable-folder-goes-unnamed.md).
- With `--disk` lowered below what is stored, queries get a 503, the status has no warning, and `drop --snapshots` fails. The first has since [been fixed](../bugs/snapshots-stay-on-full-disks.md).
- After an upgrade, a save with a numeral that a float would round, or with a CR in a comment, is stale and cannot be refreshed. That is [meant](../bugs/wrong-saves-stay-current.md), since a fresh run is refused too.
- An append during a download in the console gave neither a file nor a message. That has since [been fixed](../bugs/download-ends-in-silence.md).
- Given facts with the columns `a b` and `a_b`, the name `a_b` reads the first. This was [fixed later](../bugs/columns-spelled-alike.md).
- A Latin-1 comment in a program makes Python raise `UnicodeDecodeError`, which was [fixed later](../bugs/latin-1-program.md). `.include "components.dl"` takes the library's program if there is no such file. It did so in 0.2.0, so it stays, and the manual says so.
- A repeated request for a token gives a new one, even after the analyst's tokens were revoked. That has since [been fixed](../bugs/repeated-request-for-a-token.md).

## Leads that nobody has tried

- After `recover`, an unused record of a data set stays a candidate while anything is lost, so a later outage might bring it forward.
- `recover` may take from an archive a query that was running at the log's end and has since run again. Its search may also end before a node that was added later reports.
- A load's commit just after an election in a recovered cluster may get a 503.
- A slow start of many nodes can repartition, since parts on absent nodes do not hold that up. This and [the leads above](../bugs/recover-forgets-what-it-found.md) have since been tried, and [fixed](../bugs/slow-start-repartitions.md) where they were real.
- `recorded_scale` is empty when `ranked` and `member` come from two simulations. By the code, the library then treats them as plain files and fails at a gap, whereas the union of their snapshots would hide one.
- `mergers` compares total masses if only snapshots without stars were loaded. This was [fixed later](../bugs/stars-yet-to-form.md).
- Large text files with faulty quotes, real systemd, NFS and 200 nodes met no tester. A developer later tried eight such files of 38 MB, and each gave the same count and sum, or was refused, in splits as when read whole.
