# A drain waited for the end of a long stage

**How it showed.** In a recorded history on seven hosts in three racks, a host had just joined when another was drained. That node owned nothing after 20 s, but held two partitions for 130 s more, until the drain was undone. One long recursion ran throughout.

**Cause.** An owner sends checkpoints to a further backup only if a move is urgent: it has a successor, or one of its holders is draining. Since [the third copy](../decisions/three-copies.md), a node that gives a partition up
stays its cold replica until the move is whole. Cold replicas did not count as holders there. So a move that had only a backup left to change waited for a checkpoint that nobody sent, and the drain waited with it.

**Why no drill saw it.** `DRAIN_IN_AN_INDEX_BUILD` asked only whether the node was still an owner or a backup. It now asks what the command asks. That alone did not find the bug, and nor did a plain drain in a long stage, in 8 seeds.
It takes a drain while other partitions are moving too.

**Fix.** A draining cold replica makes a move urgent.

**Test.** The drill `COLD_REPLICA_DRAINED_IN_A_LONG_STAGE` adds three hosts and drains another. Before the fix, 8 seeds of 12 took over 100 s. After it, none of 24 did.
