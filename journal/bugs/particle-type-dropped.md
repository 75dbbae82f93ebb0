# A type of particle vanished from `member`

**How it showed.** Found by an independent review of 7143d708. In a snapshot of SWIFT whose dark matter lacked `FOFGroupIDs`, haloes had only their stars. A snapshot of any code
that was written without a whole type loaded too.

**Cause.** Every type was excused, although only neutrinos are never in groups.

**Fix.** Both are refused if the type is among those chosen. Two tests had loaded a starless snapshot with all types. One now names the types, and the other expects the refusal.

**Cost.** Such runs need `--types`.

**Test.** `IncompleteSnapshotsTest.everyTypeThatIsLoadedNeedsItsGroups` and `aTypeThatSwiftDidNotWriteMustBeLeftOut`.
