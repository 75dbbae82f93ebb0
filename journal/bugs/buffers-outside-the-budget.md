# Inboxes and send buffers could exhaust a node's heap

**How it showed.** With a budget of 90 MiB, one vector of 100 columns from each of 200 senders took 200 MiB in one inbox. One sender kept 402 MiB of buffers
after it had sent such a vector to each node. Both were measured in a test, and neither was seen in a cluster.

**Cause.** Credit is checked before a vector is made, so every sender can overdraw its window by a whole buffer. Windows are for each level and each
sending worker, whatever the receiver's heap. A sender kept the largest frame buffer that it had needed for each node, and the allowance for buffered rows
was for each worker, however many there were.

**Fix.** A node's inboxes share an eighth of its budget, and further batches wait in memory that can spill (`ArrivalSpace`, `BatchQueue`). Frames that come before their
stage's orders have another eighth. Beyond it they are dropped, which costs one recovery. A frame is posted when it reaches its share of the allowance, and a buffer that has
grown beyond that is not kept. More than four workers share the allowance of four, and wide senders are charged to their stage sooner.
Every batch is now copied out of its frame, and a network thread may wait for a spill while the inboxes are full. Neither was timed. Narrower windows were
not an alternative: sender and receiver must agree on them, and their heaps may differ.

**Test.** `LargeClusterHeapTest` measures the heap. `InterruptedQueriesTest` runs half of its seeds with inboxes that hold only a few batches.
