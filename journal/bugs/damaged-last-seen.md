# A damaged `last-seen` let old coordinators delete newer tables

**How it showed.** One bit was flipped in each worker's `last-seen`, and the coordinators started once on old folders. The workers joined them, and deleted a newer data set.

**Cause.** A damaged file was read as a missing one, and deleting the file is how the operator consents to that loss.

**Fix.** The position is also kept as the name of an empty file, which damage to contents cannot change and a full disk can still rename. A node takes the later of the two. Only a missing `last-seen` is consent. A folder from before this change, whose `last-seen` is damaged, is refused with the remedy. A node that has once objected stays out even when the log no longer lists its term. Both records are written in the background, [which acknowledgements do not rely on](last-seen-is-late.md).

**Test.** `LastSeenTest`.
