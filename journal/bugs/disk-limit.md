# A node took more than `--disk`

**How it showed.** With `--disk 64M`, a coordinator's folder reached 74.1 MiB, of which `store/` had 64.1.

**Cause.** The limit applied to `store/` alone, and not to the log or its reserve. It did count parity. But it counted each file by its length, though a small one takes a whole block, and several writers could be given the same free bytes. That was also so of the volume's free space, and a disk of 128 MiB once had 7.8 free and not 8. The log itself had no bound but a count: Ratis takes a snapshot every 1,024 entries, which may be megabytes each.

**Fix.** `StoreLimit` measures `consensus/` once a second, and takes it off the limit. Every node sets aside at least 12 MiB for that, since it may become a coordinator. Files count in blocks of 4 KiB, and before they are written, against the limit and against the volume's reserve. A limit under 32 MiB is refused.

`LogCompactor` takes a snapshot once the entries have outgrown the last one, so the log is about three times the catalogue at most, and the catalogue has budgets. A sixteenth of the limit, up to 4 GiB, is left for the log to grow into. From 64 GiB on, that holds the largest log that the budgets allow. The cost is that margin, and more snapshots under large programs.

Under a smaller limit, the log can still outgrow its margin while `store/` is full, and the folder is then over the limit until something is dropped. The log can do that alone: a lone node with `--disk 32M` and `--memory 2G` had 34 MiB after 20 programs of 1 MB, and 48 after 31. Its queries failed from the 19th on. Nothing is lost. Setting the worst case aside does not work there: it is 134 MiB for the smallest node, twice a limit of 64M. Refusing the log would refuse the drop that frees the space.

**An attempt that failed.** The catalogue's budgets could follow the smallest `--disk`, as they follow the smallest memory. For the log to fit its margin, the budget must be a 128th of the limit. That was tried on a lone node with `--memory 2G`, by setting the budget by hand.

| `--disk` | budget | what happened |
| --- | --- | --- |
| 32M | 256 KiB, a 128th | Programs of 100 KB were refused. After 85 refusals their receipts had filled their budget too, and further ones got a 503 |
| 32M | 2 MiB | Programs of 1 MB were refused. With those of 100 KB the log still reached 17 MiB, of 14 set aside, since its reserve and its segments do not shrink |
| 2G | 16 MiB, a 128th, where it had been 102 | After a restart with that budget, the cluster deleted 12 of its 20 answers to fit in it |

So it mends no small limit, and under a larger one an upgrade would delete answers, to cure a defect that loses nothing. It was not kept.

**A fix of the worse half.** The leader now refuses a program that takes over 16 KiB with its facts, unless most coordinators' limits leave room for twice the catalogue. That deletes nothing.
On the lone node with `--disk 32M`, programs of 1 MB were refused from before the ninth on, the folder stayed at 27 MiB, and a small query still ran.

**A fix of the rest, for as long as it lasted.** Each node now reports when the log has grown so far that only the margin is left. If most coordinators do, the leader refuses queries, loads and refreshes with a 503, which it does not log. They could have stored nothing, and drops still work.
A log that stands still is compacted sooner, since no new entries would bring that about. A lone node with `--disk 64M` was filled, and then sent 500 programs of 12 KB. Its folder reached 66.5 MiB before, and 60.5 now.

**What remains.** While a snapshot is written, it lies beside the one that it replaces, and must fit in the margin. Only a limit of 64 GiB guarantees that. A minority of coordinators with smaller disks does not stop the others' work, and so can pass its limit too.

**Test.** `LogRoomTest`, `DiskLimitTest`, of which `soDoesASmallOne` is expected to fail, `LogUpkeepTest.aFewLargeEntriesAreCompactedToo`, and in `FileDiskTest`, `aSmallFileTakesAWholeBlockOfTheLimit` and `twoWritersAreNotGivenTheSameFreeSpace`.
