# Plans of generated data filled the heap

**How it showed.** Asking a node to plan nine large halo graphs, and loading none, ended it.

**Cause.** A large generator keeps up to 32 MB. The node cached 32 of any size, and reserved nothing for making one.

**Fix.** Generators are cached within a sixteenth of the heap, and requests reserve what making and holding one takes. Two large generators that load at once on small nodes are made again for each task, which is slow.

**Test.** `LruCacheTest`.
