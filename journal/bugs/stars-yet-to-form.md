# `mergers` compared total masses if no loaded snapshot had stars yet

**Found by** a tester of abf34d95, as a lead from reading the library.

**How it showed.** With only the early snapshots of a run that forms stars, `stellar` was empty. `mergers` and `merger-rates` took that for a run of dark matter alone, even with trees that reach later snapshots.

**Cause.** The reader took a run to have stars only if the snapshot or its catalogue counted some.

**Fix.** Gas that has a `StarFormationRate` shows it too, and each halo then gets its stellar mass of 0. Any gas would not do, since a run without star formation should still compare total masses.
The catalogue must also have a mass for type 4. Our first version did not ask that, and a tester of it found that a run with three types was refused.

**Cost.** `stellar` has a row for each of those early haloes.

**Test.** `SimulationTest.aRunThatHasYetToFormItsStarsIsNotTakenToHaveNone`, in `formats`.
