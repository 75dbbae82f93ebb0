# `--fields '*'` failed on AREPO's tracers

**How it showed.** An independent review of 7143d708 found this by reading. No real AREPO output was at hand.

**Cause.** Tracers have a `TracerID`, and fields are keyed by `ParticleIDs`.

**Fix.** Tracers give no fields.

**Test.** `IncompleteSnapshotsTest.tracersGiveNoFields`.
