# Saves of releases without recipes went stale in silence

**Found by** a tester of 7143d708, and an independent review of it.

**How it showed.** A count that d8849938 had saved was backed up by 0.2.0 and restored. After an append it read 20 in place of 30, with no note. Such a save also
missed the replacement of its input, and any change in another data set.

**Cause.** The backup omitted the evidence that a stage had made the table, and `UnrecordedSaves` looked only for version 0 and for appends.

**Fix.** The upgrade records the origin `PERHAPS_SAVED`, which backups keep. Any load that changes an older relation beside it makes it stale. Until then
its readers get a note, as they do when a known input changes elsewhere. Relations of an earlier backup that have no recipe are `UNRECORDED`, and
their readers get the note too.

Repartitioning under the earlier release erased the table's layout, which was the only evidence. The upgrade now also looks at the numbers of its parts. A table of
one part, or one that 0.2.0 has converted, shows nothing, and is `UNRECORDED` too.

**Not chosen.** Making them stale at every save would have refused the clustered loads that the next save must read, in the middle of the documented upgrade.

**A fix that fell short.** An old backup does not tell a save from a load, nor name its inputs. Its relations first got the note only once this cluster had seen some data change.
That called them fresh if the change came before the backup or the upgrade, or on another cluster. They now always get it, and the code that looked for changes has gone.

**What cannot be known.** Release 0.2.0 recorded whatever it restored without a recipe as a plain load, and its folder is the same as after one.

**Cost.** Relations of an old backup that were only loaded get the note too, until an empty file is appended to each.

**Tests.** `test_origins.py`, `OldSavesTest` and `UnrecordedSavesTest`.
