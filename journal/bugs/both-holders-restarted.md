# An owner and its backup that restarted together lost the whole stage

**How it showed.** Both were back after a second with their disks, and a query of 200 s ended 180 s late.

**Cause.** The partition went to a node without its checkpoint, and the rewind to the start was committed at once.

**Fix.** Survivors remember what every partition had saved half a minute ago (`SavedHistory`). If a restored partition covers less, the
leader puts the rewind off, and makes each present or former holder the owner in turn (`CheckpointSearch`). If a holder never returns, that
costs the stage a quarter of its age, and at most two minutes. A young stage waits for half of its age, up to twelve seconds.
That was added when older stages began to [find their checkpoints on a cold replica](two-disks-lost-at-once.md), and so no longer waited beside it. On seed 2 of `BOTH_HOLDERS_RESTARTED_AMONG_QUERIES`, a stage of 27 s gave up
a second before its holder returned, and reported 62 s. It now reports 34. We first blamed the cold replicas' new streams, but leaving those out changed nothing.

**Test.** The drills `BOTH_HOLDERS_RESTARTED` and `BACKUP_FOLLOWS_ITS_OWNER`.
