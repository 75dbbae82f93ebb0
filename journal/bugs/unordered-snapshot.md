# A snapshot that was not in group order was cut into haloes

**How it showed.** Where a halo finder had written the snapshot again, the original was read with the catalogue's offsets, and
particles landed in the wrong haloes.

**Cause.** The ordered series was ignored, and lengths fit any snapshot that is long enough.

**Fix.** The ordered series replaces the original. `GroupOrderCheck` also finds the first 256 subhaloes' most bound particles among
their own. Where that cannot be done, as with `fof_tab`, `PositionCheck` demands that most sampled particles lie nearest to their
own group. On a real GADGET-4 run it passed all 22 snapshots that have groups, and refused all of them once they were sorted by id,
or by cell. Files that were stripped of both [are refused](stripped-snapshot.md).

**Test.** `SimulationTest.onlyASnapshotInGroupOrderIsRead` and `withoutMostBoundParticlesTheOrderIsCheckedByPositions`, which fails if `PositionCheck` lets everything pass.
