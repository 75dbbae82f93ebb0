# One bad bit in the list of coordinators left no leader

**How it showed.** With a bit flipped in an address in `raft-meta.conf`, a lone coordinator never led again, and did not say why.

**Cause.** Once a snapshot covers the entry that names the coordinators, that file has the only copy, and it has no checksum.

**Fix.** The file names each coordinator twice, as an id and as an address. If they differ, or it has a field that we never write,
it counts as damaged. A lone coordinator then takes the list from its flags, and any other fetches the log. It costs nothing.

**Test.** `LogRecoveryTest.aFlippedBitInTheListOfCoordinatorsIsNoticed`, and `noFlippedBitChangesWhoTheCoordinatorsAre`, which
tries every bit.
