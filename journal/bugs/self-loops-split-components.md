# One crash split components that have self-loops

**How it showed.** A path of ten million vertices, with a loop at each, was reported complete with over a thousand components after one node was killed.

**Cause.** `UnionFindStore` treated a vertex's own name as one more parent. So a root `v` that was offered `b` made the pair `(v, b)`, whose
only consequence is that same offer. A checkpoint could hold `v` as a root and the pair as fired, and after a crash nothing made the offer again.

**Fix.** A root has no parent, so it makes no pair, and it is saved again when it gets one. Every pair is now of later vertices than the one that made it,
which is what the argument for saving only one parent needs. The repair of roots while restoring is gone. Saving every change of parent was
considered and is unsound: a stream that is cut short could replace a parent without the pair that keeps the old one connected. The cost is one bit for each vertex.

**Test.** `StoreRecoveryTest` runs every kind of store through random merges, firings, checkpoints and crashes at any section, and compares its facts with what
its rows imply. The drill `SELF_LOOPS` does it on a cluster.
