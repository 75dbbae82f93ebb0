# Nodes that returned were given other partitions than before

**How it showed.** Two emptied disks cost 61.6 s in one seed, of which only 38 s was recovery. A run of crashes on 24 nodes cost 66 s in
another.

**Cause.** The even placement was worked out afresh. It could pair heavy partitions on one worker for the rest of the stage, and made nodes
copy files that others had already.

**Fix.** The leader remembers the even placement for the whole cluster, and returns to it (`UsualPlacement`). The first seed now costs about
43 s. The second passes too, but any change redraws its schedule, and its cause was not traced. A leader that takes over while nodes are
away does not know that placement.

**Test.** `OWNER_AND_BACKUP_EMPTIED` with seed 1006, `BOTH_EMPTIED_WITH_DERIVED_EDGES` with seed 6, and `RUN_OF_CRASHES_ON_24_NODES` with
seed 1050.
