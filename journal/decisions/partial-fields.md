# Fields that come later, or are in only some snapshots

**The problem.** A data set had each of a simulation's relations for all snapshots or for none. So one more field meant loading the run again, a field that only
IllustrisTNG's 20 full snapshots have was refused, and so was a folder of catalogues, which for TNG50-1 is a four-hundredth of the run.

**The decision.** The rule stays for the relations that the library reads, since no rule can tell a snapshot whose stars are unknown from one that has none. It is lifted for
the fields that a user names. The record lists, for each field, the snapshots that it lacks. The leader works those lists out in the load's commit, from what the load read,
so they are true in whatever order loads commit (`LoadedFields`). Every query that reads such a field gets a note.

## Choices

These were decided on paper.

| question | options | chosen, and why |
| --- | --- | --- |
| What is recorded? | The fields of each snapshot; the snapshots that each field has; those that it lacks | Those that it lacks. Every older record and backup is then right as it is, and a whole field costs nothing |
| How is a field added? | A new command; `--append --fields` | The append. It already means "bring what the data set lacks", and one line serves a run that is still writing |
| What shows that the files are the loaded ones? | The whole snapshot; only the files that hold the field | Those files, by the digest that the record already had. Users keep catalogues and delete particles. With no digest to compare, the folder must be a known one, or the user says `--same-run` |
| Do later appends bring a field that was added for chosen snapshots? | Yes; no | Yes. Too many rows can be dropped, while missing ones may go unnoticed until the files are deleted |
| A replacement whose files lack a field | Record the gap; refuse | Refuse. It would delete rows that may exist nowhere else |
| Particles for some snapshots and catalogues for all, in one data set | Allow; use two data sets | Two data sets. The library takes `scale` for the list of `member`'s snapshots, so a snapshot without particles would look like one without haloes |
| How is a field missing from only some chunks found? | Open every chunk; the first and the last | The two ends, since every append lists the fields. A field that is in either is read from all, which fails where it is absent. One that only middle chunks have is recorded as lacking |

## What it costs

These are single runs on the real GADGET-4 run of 24 snapshots, 177,000 memberships and 1,360 haloes, with three nodes of one thread on three cores of a busy machine.

| load | time | written |
| --- | --- | --- |
| the run again, with one field of subhaloes | 5.4 s | 11.2 MiB |
| that field alone, added later | 1.6 s | 0.18 MiB |
| the same command again, which finds nothing new | 0.5 s | nothing |

## What went wrong

- A replacement names every relation that loses rows, even one for which it brings none. The leader took those for brought, and marked a snapshot without the field as having it.
  The directed tests replaced several snapshots at once, of which one had the field. The model of data sets found it at the 19th step of its first history.
- A drop of snapshots checked only the relations that it knew when it began. That was enough while a relation could begin only with a new snapshot. It now checks all of the simulation's.

## One particle

`particle-path` numbers a particle's snapshots with a count, which is planned as a sort and a running total. Only stages had that operator. A small query could have joined all pairs,
which for 900 snapshots is 405,000 rows and most of its budget. It now sorts between two levels, with the stages' own `WindowSorter` and `RunningTotals`, so every rank benefits.
On the run above, a new particle's path took a median of 1.39 s in stages (5 particles), and takes 0.05 s as a small query (37 particles, the slowest 0.12 s).

**Tests.** `FieldsTest`, `FusedPlansAgreeTest`, and Python's `test_fields.py` and `test_histories.py`.
