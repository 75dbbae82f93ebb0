# A decision that was too long for the log, or a state that was too long for a frame, ended each leader

**How it showed.** A query whose reason took 20 MB never ended, and each leader's term ended within seconds. By reading, a shared state of 3.75 million parts would have ended each leader as it sent its first update.

**Cause.** A batch of edits was one log entry, which holds 16 MiB. An update was one frame, which holds 64 MiB. Nothing checked either.

**Fix.** A change of over 4 MiB enters the log in pieces, and takes effect with the last (`LogEntry.Piece`). Pieces that have come are part of a snapshot. A large update goes down the tree in pieces that the child asks for in turn (`UpdateTransfers`). Each piece costs a round trip. Earlier builds cannot read such a log.

**Test.** `CommittedStateTest.aChangeInPiecesTakesEffectWholeWhateverIsRepeatedOrSnapshottedBetweenThem`, and `LargeUpdateTest`.
