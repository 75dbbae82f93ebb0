# `mergers` compared total masses in a run with stars

**How it showed.** After `--types 1`, and for any SWIFT run, `stellar` was empty, which `mergers` reads as a run of dark matter
alone.

**Cause.** `stellar` followed the chosen types, and SWIFT's was always empty.

**Fix.** It follows the snapshot's types. A SWIFT snapshot with gas or stars has no `stellar`, so `mergers` fails until it is
given one.

**Test.** `SimulationTest.stellarMassesDoNotDependOnTheTypesThatAreLoaded` and
`aRunWhoseStellarMassesAreUnknownIsNotTakenToHaveNoStars`.
