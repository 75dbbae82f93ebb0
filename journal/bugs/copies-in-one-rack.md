# Every copy moved into one rack, and the status was whole

**How it showed.** Three hosts of rack A had disks of 2 GiB, and the only host of rack B had 64 MiB. Four graphs of 26 MB were loaded. During the second, B's node gave up its partitions, as
[a small disk](../../docs/operations/repair.md#a-full-disk) does. After the fourth, all 105 MB had their three copies in rack A. Both racks were up, and the status had `degraded: false` and no warning about copies.
It said the same after B's node had been killed.

**Cause.** The rule for sparing a small or damaging disk asked only that two hosts be left. And the status compared each partition's copies with the racks of its own holders, so a placement in one rack was whole by definition.

**Fix.** A node gives up its partitions only if the other members are still in two racks. Otherwise its full disk refuses loads, as it does in a cluster of two hosts.
The rule counts members that are down too. If it counted only live ones, one crash would send partitions back to a full disk and fail queries.
When every copy of some partition is in one rack all the same, because the other is down, the cluster is degraded and a warning names the rack. Draining the lost rack's nodes ends that.

**Tests.** `ReplicationTest.aSmallDiskGivesUpItsCopiesOnlyIfTwoRacksAreLeft` and `aRackThatIsDownLeavesTheClusterDegradedUntilItIsDrained`.
