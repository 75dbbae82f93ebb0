# `--types` could not load a snapshot from which other types were left out

**How it showed.** Once [the order of particles was checked](unordered-snapshot.md), `--types 1` failed with "it has no
PartType0/ParticleIDs" on a snapshot whose header counts gas, and whose files hold only dark matter. Partial downloads look like that.

**Cause.** The check read the ids of every type that the header counts.

**Fix.** It reads the types that have ids. A subhalo with particles of another type is then not checked.

**Test.** `SimulationTest.aTypeThatIsNotLoadedNeedNotHaveBeenDownloaded`.
