# Older reproductions, stored folders and eased tests, before release 0.3.0

**Of 73 reproductions of bugs in 0.2.0, 71 pass on `517bf4b4`, and two report a bug.** One of the two meets a known issue, and the other a rule that was changed on purpose. No loss and no wrong answer is back.
The scripts come from independent reviews of `7143d708` and `4719ff91`. Each ran once, two or three at a time on seven shared cores, while the machine's load was up to 150 on 32 cores. We did not run their controls.

## The bugs of 0.2.0

| group | scripts | pass |
| --- | --- | --- |
| lost data | 8 | 8 |
| wrong answers | 18 | 18 |
| files | 15 | 14 |
| outages | 11 | 11 |
| recovery | 4 | 3 |
| other promises | 17 | 17 |

| the script that fails | what it saw | why | the project's test |
| --- | --- | --- | --- |
| An appended field lacks a snapshot. | The append succeeded, and the field has no rows in snapshot 22. | It expects a refusal, but [a field may now lack snapshots](../decisions/partial-fields.md). An adapted copy requires that `describe` and the query's note both name snapshot 22, and passes. | `FieldsTest.aFieldMayBeInOnlySomeSnapshots`, and `test_fields.py` |
| `lost_seconds` omits a lost slice. | 19 s of joins were repeated, and 1.6 were reported. It allows a difference of 15. | The joins are [repeated with no fault too](../bugs/hub-found-late.md), which is an open issue. The script charges them to its crash. | `UnsavedWorkTest.aLostSliceCountsAsRedoing` |

We ran the second twice more, to find its cause. With the crash, it made 129 million joins for the 95 million that it needs, and passed narrowly. **With the crash left out, it made 171 million for 124 million, and failed.**
Both times the first stage was given up after 5 s, which explains only about a third of the surplus. The rest is in the second plan, and has still not been traced.

## The gaps of `4719ff91`

| kind | cases | verdict |
| --- | --- | --- |
| lost entries and silent misreads | 7 | All pass. The lost entry of the log ran only once it was told where the jars are. |
| the profile | 1 | It passes. |
| sums and steps | 2 | Both pass. |
| wasted work | 6 | All pass, but the thin recursion is at its bar of 4. Three more runs gave ratios of 4.0, 3.1 and 3.4, and earlier ones had given 4.1 to 4.6. |
| snapshots | 6 | Four pass. Shortest paths beyond the page cache **failed**, with a ratio of 4.2 for a bar of 4. A load beyond the page cache was **not run**. |

Both ratios are of times, which a busy machine moves in either direction. Three more runs beyond the cache gave 3.9, 2.7 and 3.2, with controls of 4.4 to 6.5 s, and the ratios of another three were not kept.
So that case too is at its bar. The load needs a memory control group of its own, which we did not create on this machine.

## Stored folders and backups

`ReleaseTest` opens a node's folder and a backup of each format from 2 to 10, and compares their rows.

- **The sample of format 10 was made again,** since it held no simulation. It now has a field that lacks a snapshot, a dropped field, a snapshot without groups, and catalogues without particles.
  Its log sets every field that is new in format 10, but for those that only a fault or a removal of snapshots writes, and the key of a pass.
- **The samples of formats 7 to 9 hold no simulation,** and that of format 6 does only in `origins-6`. We therefore had `4719ff91` write one, in a single trial that no test repeats. Its 19 relations had the same digests after the upgrade, from its backup, and under a tag after an append.
- **A load that `4719ff91` was clustering** when it and its client were killed stayed unpublished after the upgrade, and other loads went on.
- For half an hour after an upgrade, `accrete loads` lists the earlier release's last loads with no rows and no time.

## Tests that had been eased

| test | now |
| --- | --- |
| No flaw was planted in the cover of slices for tasks. | Restored. `TASKS_SUMMED_AFRESH` catches `TWO_ATTEMPTS_AT_A_SUM_ADD_UP` in 7 seeds of 8. It waits for the stage that sums, and has 1,000 groups, so that a range is left half taken. |
| `CRASHES_IN_RANDOM_STEPS` took no snapshot of a program that must fail. | Restored. The easing hid no bug: in one seed of 30, the query had failed already, and rightly refused. Only that is now allowed, and 40 seeds pass. |
| `PassConditionsTest` had 18 seeds for four patterns. | Restored, with 2,104 seeds. |
| `theNextValueIsFoundBySorting` has twice its first rows. | It stays for the default thresholds, by which the planner joins up to at least 3,000 rows on purpose. The 2,000 rows run again, with a quarter of the threshold. |
| `LONGEST_PATHS` has slow rows. | It stays. The leader [hears of joins every 0.2 s](../decisions/bounded-waste.md), so the waste is bounded in time, and fast rows made 7.5 joins an edge. Three would need workers that give a stage up by themselves. |
| Lineage may write 17.6 bytes a row, for 16.5. | It stays. Its best candidates are made beside a recursion, whose tables are all copied. That saved two stages and two exchanges. |

## The profile, measured again

Three nodes of one thread were each pinned to a core, and found the components of 24 million edges. A script read the system's counters ten times a second. These are single runs.
On all nodes, each of the six shares was within one point of the system's, both when calm and with two busy loops beside one node. That node lost 79% by both counts, and the profile named it alone.
In a sampled query, recording was 9 of one worker node's 866 samples, or 1.0%.

## The release

At `d96d9b6c`, `bin/accrete demo` was exact in a fresh clone with nothing beside it. We unpacked that clone's release elsewhere, deleted the clone, and took Java off the `PATH`.
It ran the README's cluster example. On four nodes, it then ran lineage on 30 million rows, and components and shortest paths on 15 million edges.
A node was killed in each query, once the leader, and each answer had the digest of a run with no fault.

`bin/test --quick` took about 3,500 processor seconds, and 20 minutes on four cores. That would be about two minutes on 32 cores if it divided evenly, but the linter alone took 277 processor seconds. **It has not been timed on 32 cores.**
