# An owner and its backup that restarted together lost the whole stage

**How it showed.** Both were back after a second with their disks, and a query of 200 s ended 180 s late.

**Cause.** The partition went to a node without its checkpoint, and the rewind to the start was committed at once.

**Fix.** Survivors remember what every partition had saved half a minute ago (`SavedHistory`). If a restored partition covers less, the
leader puts the rewind off, and makes each present or former holder the owner in turn (`CheckpointSearch`). If a holder never returns, that
costs the stage a quarter of its age, and at most two minutes.

**Test.** The drills `BOTH_HOLDERS_RESTARTED` and `BACKUP_FOLLOWS_ITS_OWNER`.
