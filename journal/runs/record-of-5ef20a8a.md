# A record of clients under 167 faults

**Overtaken.** [The next record](record-of-abf34d95.md) is of a later build.

**No fault led to a loss or a wrong answer. Five bugs that need no fault broke ten promises.** A tester, a model that wrote none of the code, ran `5ef20a8a` on real processes.
It compared whole answers and relations with models of its own. No query reported more than 30 lost seconds, but that figure was not measured from outside.

| the cluster and its work | faults | requests | compared | queries that recovered |
| --- | --- | --- | --- | --- |
| 6 nodes, every kind of client | 22 | 9,356 | 348 | 26 |
| 6 nodes that repartitioned. It was stopped early, since [a bug](../bugs/repeat-gets-503-for-good.md) held its clients. | 35 | 8,089 | 382 | 2 |
| 6 nodes, with damaged files and logs | 16 | 6,138 | 286 | 13 |
| 50 nodes, with relays | 21 | 1,430 | 56 | 18 |
| 3 nodes, with hubs, tags and restores | 16 | 7,941 | 573 | 27 |
| 6 nodes, 2.5 million edges, and two disks lost at once | 41 | 5,301 | 107 | 33 |
| 5 nodes, with refreshes and backups while leaders changed | 16 | 2,787 | 121 | 12 |

The numbers below are those of the 132 promises that an independent review of `7143d708` drew from the manual. Several partial verdicts rest on one probe. Power cuts, moves, upgrades and sick nodes are among the unchecked.

| verdict | count | promises |
| --- | --- | --- |
| broken | 10 | 1, 8, 12, 23, 58, 63, 64, 117, 118, 123 |
| held | 59 | 2, 3, 6, 9, 11, 13, 15, 19, 21, 22, 26, 30, 31, 32, 34, 36, 37, 39, 40, 41, 46, 47, 48, 49, 50, 51, 52, 54, 55, 56, 57, 59, 60, 61, 62, 65, 66, 67, 68, 70, 71, 72, 73, 75, 77, 78, 80, 81, 83, 104, 105, 107, 112, 122, 124, 125, 128, 129, 130 |
| held in part | 44 | 4, 5, 10, 14, 16, 17, 18, 24, 25, 27, 28, 33, 35, 38, 42, 43, 45, 53, 69, 74, 79, 82, 84, 88, 90, 91, 92, 93, 94, 98, 99, 100, 106, 108, 109, 110, 111, 113, 114, 115, 116, 127, 131, 132 |
| not checked | 19 | 7, 20, 29, 44, 76, 85, 86, 87, 89, 95, 96, 97, 101, 102, 103, 119, 120, 121, 126 |
