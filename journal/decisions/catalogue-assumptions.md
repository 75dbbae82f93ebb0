# What the programs over a catalogue assume

**The problem.** `infall` took a halo's host for its group. In Galacticus's files a host may itself be a satellite, and then two haloes of one group
seemed to be apart until the last snapshot. `forests` followed links to ids that were in no catalogue, so AHF's host of 0 made one forest of everything.

## Hosts of hosts

`parts/groups` follows host links to the central halo, for the galaxy and for each halo of the two main branches.

The two real Galacticus files at hand have no nested hosts, and both versions agree there with a separate calculation in Python, for all 15,947 haloes.
So each satellite was moved under a random earlier member of its own group, which must change no answer. That nested 2,356 hosts. The old program was then
wrong for 2,919 haloes, and the new one for none.

Times are for 4 million haloes in 80 snapshots and 12,500 galaxies, from text on three busy cores, in turns.

| version | seconds | the old program's |
| --- | --- | --- |
| the central halo of every halo on a branch, and a count of each host's rows | 15.4, 15.3, 17.0 | 12.7, 11.9, 12.4 |
| of satellites only, with one join for each host, on which the checks also run (chosen) | 13.7, 16.6, 12.0 | 11.9, 13.9, 13.7 |

The hosts are not added to `visited`. Its checks would then wait for the main branches, and a cycle of descendants would run for ever before it was reported.

## Links to nothing

`forests` could ignore such a link. That is right for AHF's 0, but wrong for two satellites whose host is in a file that was not loaded, so it fails instead.
A host must also be in its satellite's snapshot, which catches a 0 for none where some halo has the id 0. With the checks it took 11.0, 10.1 and 9.0 s, and
without them 10.0, 10.4 and 9.7 s.

## The other programs

| assumption | outcome |
| --- | --- |
| A mass is not negative, as a logarithm or a mark for unknown is | now checked |
| No halo has the id -1 | now checked |
| `scale` is not the redshift | now checked, over the steps that `formation-time` interpolates |
| `mass_fraction` is not 50, and `major_ratio` not 4 | now checked, since such a value matches nothing |
| Ids are unique, and descendants are later, so there are no cycles | was checked |
| Ties and skipped snapshots | each definition settles them |
| A halo has one row in `velocity` | [now checked](../bugs/unseen-relatives.md) |
| `stellar` uses the catalogue's ids | [now checked](../bugs/unseen-relatives.md) |
| No cycle has a negative total | not checked: `shortest-paths` and `shortest-routes` then run until they are cancelled or reach a limit, and give no answer. A bound from the sum of the negative weights [was tried](../bugs/negative-cycle.md) |

**Test.** `LibraryAnswers.aSatelliteOfASatelliteFallsInWithItsHost`, and the rows of `broken-assumptions.csv`.
