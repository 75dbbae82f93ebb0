# An abandoned copy of a backup's task could free the backup's pin

**Found by** a tester of `d16884d6`, by reading. It was shown in a test, and not on real processes.

**How it showed.** A client sends a slow task to a second node too, and goes on once that has answered. If the first copy then failed for good, it freed the pin. A merge could then fail the rest of the backup, as "dropped or replaced".

**Cause.** [Freeing the pin](pins-of-pages-and-backups.md) assumed that the client hears every final refusal.

**Fix.** A refusal frees the pin only if its client is still connected. A node that wakes after its client has left already did not begin the task.

**Cost.** If the client was killed, the pin stays until it expires, as it does when no step fails. A client's leaving that the node has not yet heard of still counts as waiting.

**Test.** `BackupRoutesTest.butNotIfTheClientHasGoneOnAtAnotherNode`.
