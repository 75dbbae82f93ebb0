# A record of clients under about 170 faults

**Overtaken.** [The next record](record-after-the-fixes.md) is of a later build.

**No answer was wrong, and no acknowledged load was lost in 28 power cuts. Six bugs, two of them losses, broke eleven promises.** A tester, a model that wrote none of the code, ran `abf34d95` on real processes that shared five cores.
[The testers' page](testers-of-abf34d95.md) has the bugs.

The records hold 29,413 requests and 154 faults, of which 92 fell under mixed load. Fourteen more rounds each killed two hosts during a merge. The tester compared 388 answers and relations whole with its own model, and 96 queries met a recovery.
The faults included 31 hung or failing disk calls, 22 refused writes, 7 full disks and 6 wrong clocks. The power cuts shut down ext4 on loop files without a flush, and 15 of them also wiped a disk.

The numbers below are those of the 132 promises that an independent review of `7143d708` drew from the manual. Repartitioning, completed drains, moves and upgrades were not exercised.

| verdict | count | promises |
| --- | --- | --- |
| broken | 11 | 8, 12, 35, 40, 77, 79, 86, 88, 123, 125, 127 |
| held | 45 | 1, 2, 3, 5, 6, 9, 11, 13, 15, 19, 20, 21, 22, 26, 30, 31, 32, 34, 36, 37, 39, 41, 56, 57, 58, 59, 60, 61, 62, 63, 65, 66, 67, 70, 85, 87, 104, 105, 107, 112, 122, 124, 126, 130, 132 |
| held in part | 44 | 4, 10, 14, 16, 17, 23, 24, 25, 28, 33, 42, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 64, 68, 69, 71, 72, 73, 74, 75, 78, 80, 81, 89, 93, 94, 96, 100, 101, 102, 106, 108, 109, 129 |
| not checked | 32 | 7, 18, 27, 29, 38, 43, 44, 76, 82, 83, 84, 90, 91, 92, 95, 97, 98, 99, 103, 110, 111, 113, 114, 115, 116, 117, 118, 119, 120, 121, 128, 131 |
