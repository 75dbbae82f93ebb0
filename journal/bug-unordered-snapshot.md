# A snapshot that was not in group order was cut into haloes

**How it showed.** Where a halo finder had written the snapshot again, the original was read with the catalogue's offsets, and
particles landed in the wrong haloes.

**Cause.** The ordered series was ignored, and lengths fit any snapshot that is long enough.

**Fix.** The ordered series replaces the original. `GroupOrderCheck` also finds the first 256 subhaloes' most bound particles
among their own. A catalogue with no `SubhaloIDMostbound` cannot be checked in that way.

**Test.** `SimulationTest.onlyASnapshotInGroupOrderIsRead`.
