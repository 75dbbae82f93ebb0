# A record of clients under 123 faults, after the fixes

**Overtaken.** [The check of 0.3](check-of-0.3.md) is later.

**No answer was wrong, and no acknowledged change was lost. One promise was broken, by [a known bug](../bugs/unreadable-page-ends-a-node.md).** A tester, a model that wrote none of the code, ran `c927ede6` on real processes.
The only later change to the product is [which refreshes are skipped](../bugs/refresh-ignores-its-own-output.md).

Five runs, with the seeds 701 to 705, recorded 25,433 requests and 344 acknowledged changes. The tester compared 774 answers with an independent model, two large ones with scipy, and 13 with runs that had no fault. In 101 queries there were 248 recoveries.
The faults were 28 of the network, 23 of disks, 15 power cuts, 14 crashes, 12 wiped or old disks, 11 damaged files, 9 pauses, 5 lost racks, 3 second faults, and 3 drains or swaps. Clocks were not tried.

The numbers below are those of the 132 promises that an independent review of `7143d708` drew from the manual. Some were checked in a few cases without faults.

| verdict | count | promises |
| --- | --- | --- |
| broken | 1 | 88 |
| held | 46 | 1–3, 5, 6, 9, 11, 13, 14, 19, 21, 22, 26, 30, 31, 34, 36, 37, 39–41, 54–56, 58–62, 64, 66–68, 77, 78, 98, 104, 107, 122–124, 126–130 |
| held in part | 63 | 4, 7, 10, 12, 15–18, 20, 23, 25, 27, 28, 32, 35, 38, 42–53, 57, 69–76, 79–81, 83–85, 90, 92, 93, 99, 100, 105, 106, 108–111, 113–117, 119, 125, 131, 132 |
| not checked | 22 | 8, 24, 29, 33, 63, 65, 82, 86, 87, 89, 91, 94–97, 101–103, 112, 118, 120, 121 |

## What was not settled

- A change of snapshots failed with "the disks are full", when only one disk of six had been full, for seven seconds. Nothing was loaded. Six further faults of that kind did not repeat it.
- Three queries reported six recoveries of 64 to 95 seconds. Each spanned several faults in a row, on a machine whose load reached 225. The cost was not measured from outside. The long queries reported at most 36 seconds.
