# Library programs for the whole box

Times are in seconds, on two local nodes that shared three cores, at a load of 40 to 130 on 32 cores. They are single runs unless two are given.

## Friends-of-friends

| design | GADGET-4's 32,768 particles | that box tiled 27 times | a million, with an NFW halo of c = 8 | the same with c = 40 |
| --- | --- | --- | --- | --- |
| copies beyond the faces, and a distance test left to the optimiser | 17 | | | |
| a grid, and every pair of adjacent cells' particles | 3.5 | 16 | 17 | stopped at 100 |
| **a grid, clumps from each octant's leader, then pairs of different clumps** | 6.4 | 19 | 19 | 19 |

The first design expected `bin-range-joins` to find a grid. It did not, and joined 1.1 billion pairs; the reason was not looked for.

The guess behind clumps was that a halo of many particles gives each thousands of friends. That was wrong: the mean number depends on the density, and not on the resolution,
and it was about 100 at c = 8. The plain grid is then a little faster, and half as long. But concentrated haloes and subhaloes do reach thousands, and there only
clumps finish. Clumps are made of true friendships only, so the answer does not depend on how well they work. All three designs gave equally many groups and members,
and the last gives GADGET-4's own groups, particle for particle, in the two snapshots that are tested.

## Merger rates

Ratios at the last snapshot before the merger need no recursion, but a subhalo has been stripped by then, and the library would have had two definitions of a merger.
So the rules of `mergers` moved to `parts/merger-ratios`, and run on every branch.

On 6.1 million haloes in 100 snapshots, the first version was stopped at 100 s. The trees were derived by recursion from their roots, the optimiser seems to have taken them for small, and
`magic-sets` walked forwards from every halo: over 400 million rows. With that pass off it took 28 s. With a rule that says that every halo is in a tree, it took 36 s, with the same digest.
The rule was kept, since a pragma would also bind any program that includes this one, until [the estimate was mended](library-stage-by-stage.md#merger-rates).

## Accretion histories

A branch counts as 0 before it begins. Leaving it out would make the early median that of the haloes that formed early.

## Times

| program | the GADGET-4 run | large |
| --- | --- | --- |
| `accretion-histories` | 4.6, 3.5 | 20, 20 for 6.1 million haloes |
| `merger-rates`, first version in the small case | 0.22, 0.07 | 36 for the same |
| `particle-path`, one particle | 1.4, 1.2 | 2.1 in the same |
| `particle-path`, 20,000 particles | 3.0, 2.5 | 11 for 1.1 million steps |
| `match-runs` | 2.1, 1.7 | 2.0, 1.8 for the last snapshot of 20 million rows |

On the small run, all but `merger-rates` run in stages, and their time is that of 12 to 36 stages on a busy machine.
