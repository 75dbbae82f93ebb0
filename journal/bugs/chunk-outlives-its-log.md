# A snapshot's chunk could change the folder of a log that had been opened again

**How it showed.** Found by reading the code, in a review of [the fix for late snapshots](snapshot-undoes-replacement.md), and then played: a closed server stored the list of coordinators that came with a chunk.

**Cause.** A coordinator closes a log that has failed, repairs its folder, and opens it again. Neither Ratis nor `RatisServer` waited for a chunk that was being served on another thread, and only Ratis asked
whether the log was still open, after our own changes to the folder. So a chunk that was held up could write the list of coordinators under the draft name that the repair uses for that list and for the term,
delete the snapshot that the next server was receiving, or put its own snapshot in place. Only the first of these writes was played, and no harm from it has been seen in a run.

**Fix.** `ConfigurationGuard` stores a chunk under a lock, and refuses it if the server is closed. Closing ends by taking that lock. A second draft name would have left the other two cases.

**Cost.** A log is opened again only when the disk has finished with the chunk.

**Not changed.** By reading, a vote that is held up in the same way can still write the term file late. No coordinator trusts that file after an opening: it first asks the others for their terms.

**Test.** Both cases of `LateChunkTest` failed without the fix.
