# One lost batch stopped all checkpoints

**How it showed.** A batch vanished without a broken link. A crash two minutes later lost all the work since.

**Cause.** Its generation never drained, and the leader noticed only when all other work had stopped too.

**Fix.** An epoch begins when the counts of a draining generation have been unequal and unchanged for 10 s, and no worker holds a batch
back. A link that delivers nothing for so long now costs a recovery too.

**Test.** The drill `VANISHED_BATCH`.
