# One bad bit could make a coordinator ignore every later replacement

**How it showed.** One bit was flipped in the index in a coordinator's `raft-meta.conf`. It caught up and voted, but kept its old list of coordinators through the next replacement, and so counted the wrong majorities.

**Cause.** The file has no checksum, and its index, unlike [its names](bug-rotten-list-of-coordinators.md), appears only once. Ratis obeys the list with the highest index.

**Fix.** The file is needed only for a list that the snapshot covers, so its index is cut down to the snapshot's, and it is ignored if there is no snapshot. Every list in the log then takes precedence, whatever the index was. That costs nothing.

**Test.** `LogRecoveryTest.aWrongIndexInThatFileHidesNoLaterChange`.
