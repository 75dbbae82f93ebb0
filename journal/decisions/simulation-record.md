# A data set records its simulation

**The problem.** `load --append` took the snapshots of another run, with another box and time running backwards, and trees were then linked
across the two. All that an append knew of a data set was its relations' names. So the types were kept in a name (`only_types_1`), and the kind of
halo was guessed from whether `ranked` existed ([the earlier fix](../bugs/mixed-appends.md)). The checks ran where the files were read, so two
appends could both pass them, and an HTTP client could leave them out.

**The decision.** `DatasetEntry` holds a `SimulationRecord`. A load states its run (`SimulationLoad`), and the leader merges that into the record when
the load begins and again in the step that commits it. The rules are in `core`, so the reader, which refuses early, and the leader use the same code.

## Choices

These were decided on paper, except where a number is given.

| question | options | chosen, and why |
| --- | --- | --- |
| How does the record get from the files to the leader? | A new field in the request that begins a load; with each block of `scale`; inside the source's first relation | The last. Every client already passes `relations` on unchanged, and so does a backup's manifest. A new field would have let each existing HTTP client load without a record, and needed code in both clients' backups |
| What shows that a snapshot was rewritten? | Sizes and times of files; headers alone; a checksum of every byte; a digest of sampled values | Sampled values. Times change with any copy. Headers miss a second run with the same parameters. Every byte would make each append read the whole run |
| What identifies a run? | Everything in `Parameters`; the commit; a fixed list | A list of cosmology, units, seed, name and particle mass, compared where both files have the value. A run may be restarted from another file with another build |
| Must the number of dark-matter particles stay the same? | Always; never; if it has so far | If it has so far. A box that is not periodic may lose particles, but a count that has never changed is good evidence |
| Must scale factors rise strictly? | | No. A run with no expansion has 1 throughout |
| How are the types of an older data set stated? | A new command; `--types all`; the usual `--types` | The usual option. Two choices count as the same if they load the same particles of the new snapshots, so listing every type means all of them |
| What if `member` gains rows from a plain load? | Allow; forget the record; refuse | Refuse. Nothing shows whose rows they are. Replacing it is a deliberate act, so that forgets the record |

**A wrong guess.** Parameters were first compared as 32-bit floats, since some files hold those. The real runs then recorded their unit of mass, 2e43 g, as infinity.
They are now rounded to six digits.

## SWIFT's catalogue

A catalogue from another run of the group finder gave each halo another's mass. The check counts particles by group in one extra task for each snapshot. A sum of hashes
would check every group in constant memory, but cannot name a group, and needs every particle in one task. Counting 32,768 groups over at most 2^26 particles of a type bounds the task.
Whether `Sizes` counts attached gas and stars could not be tried, since the real run has only dark matter, so either count is accepted.

## What is still taken on trust

- A second run in the first one's folder, [if nothing else is left to compare](../bugs/run-with-equal-parameters.md).
- A rewrite that changes only rows outside the samples, or only datasets that are compressed in pieces of more than about a megabyte.
- The types that a user states for an older data set.

**Tests.** `SimulationSurveyTest`, `SimulationTest`, and `test_simulation_record.py`, which has the race, the backup and the plain HTTP client.
