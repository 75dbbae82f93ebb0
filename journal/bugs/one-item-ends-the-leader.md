# One item's exception ended the leader

**Found by** an independent review of 7143d708.

**How it showed.** [An odd name](relation-name-ends-the-leader.md), or one query after an upgrade, threw in the leader, and the node
exited. The client repeated its request, which ended the next leader.

**Cause.** Requests caught only refusals. The steps of queries and rewrites caught nothing.

**Fix.** Each request, each step of a query and each rewrite runs in `Attempts`. An exception undoes its edits and its callbacks, is
logged with its stack, and fails that item with a final "internal error". The simulator and the leader's tests still fail on one.

**Wrong guess.** Undoing every edit looked safe. But the leader also remembers the placement of partitions, the shared table of small
answers and the numbers that it has issued, and those serve other items. So they stay, and a defect among them ends the term.

**What remains.** An exception in the leader's work for the whole cluster, such as membership or garbage collection, still ends the node.

**Cost.** One closure for each edit.

**Test.** `DefectsTest` throws from each place at which the leader reads its clock for one item.
