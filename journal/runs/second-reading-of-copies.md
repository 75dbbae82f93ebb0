# A second reading of the third copy, the counters and the changed fault tests

## Copies, on real processes
Each time the status was whole, the files on the nodes' disks were counted by host and by rack, and compared with the data sets' sizes.

| tried | result |
| --- | --- |
| six nodes upgraded from format 3, and then restarted with three racks named | every byte on three hosts, and then in three racks |
| a restore, a clustered load, a save, and a drain during a load, while one query followed another | the same; all 15 answers right |
| the loss of a rack after that | four data sets gave the same checksums |
| four nodes upgraded with under a tenth of their disks free | degraded, with a warning; no third copy was begun, and a small load still fitted. A sum over 4 million rows failed for want of room to spill, and was right once a data set had been dropped |
| a rack of three hosts, and a rack of one with a small disk | [every copy moved into one rack](../bugs/copies-in-one-rack.md) |

A [drain could also wait for a long stage](../bugs/drain-waits-for-a-cold-replica.md). Repartitioning was only read.

## Changed fault tests
| test | verdict |
| --- | --- |
| `DISKS_TOO_SMALL`, from 11/10 to 16/15 | As strict: a fifteenth of three copies is a tenth of two. That holds only if the third copy is there when the disks are measured, which the drill now asserts. Both drills pass 30 seeds |
| `DiskSharingTest`, `DamagedFilesTest` | As strict. The first scales its disks by the same half. The second now has a cold replica, so it says nothing of the time before the third copy, which is a stated limit |
| `DRAIN_IN_AN_INDEX_BUILD` | Weaker without having been changed, since it ignored cold replicas. Mended |
| a held drop of all views in `LateCopiesTest` | Weaker: with no version it acted. It now gets a 428, and the test has it again |
| the rest of `LateCopiesTest` and `HeldUpRequestsTest` | As strict for drops, replacements, limits and drains. A held revocation with no id can act again, which only revokes more |
| `CoordinatorLimitsTest` | Three expected failures became tests of limits, so they show no gain. The wait was asserted only of one coordinator, and now no coordinator may lead |
| `LogRecoveryTest`, which garbles the snapshot too | Nothing was left that garbled only the log. A new test does |
| `BadDiskTest`, `WrongStartTest`, `ReconfigurationTest`, `CoordinatorReplacementTest`, `StartTest` | As strict or stricter. The deleted cases of `CoordinatorRecordTest` and `LastSeenTest` founded or gave up clusters, which a node no longer can |
| `CoordinatorsTest`, `START_ON_OLD_DISKS` | As strict. The workers return while the wrong coordinators lead, and must keep every file. `START_ON_EMPTY_DISKS` still has them running throughout |

## Counters
Reading found no way for them to lose data, block or leak. Accounts close with their stage or load, and only one committed load is counted at a time. A worker adds to its account without a lock.
Each wave reads `/proc/self/io` and the process's time once on each node, under the meter's lock. That was not timed here.
