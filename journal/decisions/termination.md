# Knowing that a stage has ended

With no rounds there is no moment at which anyone can look and see that a round derived nothing. The
detector has to be right across crashes, cost nothing to workers, and be quick, since a lookup of a few
rows pays for it once a stage.

## Weighed on paper

None of these was built; what is said of them comes from the literature, not from our measurements.

| way | why not |
| --- | --- |
| markers behind the data (Myria) | every worker sends one to every other for each check, and the check moves at the slowest one's pace: rounds under another name |
| a token on a ring (Safra) | two trips round 1,000 nodes to finish, and the token dies with its holder |
| acknowledgement trees (Dijkstra and Scholten) | a reply for every batch, and a crash orphans a subtree |
| weights on messages (Huang) | the weight on a dead node is gone, and it runs out of bits on a path of 900 hops |
| progress counts for each timestamp (Naiad) | tells when each iteration ends, which we never need to know |
| the crash-tolerant forms of these | they find that the *survivors* are quiet, which is just the partial answer that must never be called complete |

Counting waves (Mattern) need only two numbers from each worker, sum along a tree, and have no state that
a crash can lose: a lost wave is replaced by the next. They cannot survive a lost *batch*, and we do not
ask them to. Every fault starts an epoch with fresh counts, and recovery is a separate matter
([recovery.md](recovery.md)).

## Choices within that

- **A worker flushes before it answers.** The first sketch counted a buffer as sent when it was opened, and
  moved the count when an older row joined it. Flushing makes both unnecessary: nothing can hide in a
  buffer, and a buffer holds one generation. It costs some small batches, at most once a wave.
- **A batch that passes through an exchange is received only when all its consequences are buffered.** So a
  half-expanded batch shows as an imbalance, and "idle" need only speak of pending facts.
- **One generation drains at a time**, so a worker needs two counters and not a map (`Ledger`), and the same
  class decides both that a generation has drained and that the stage has ended (`Quiescence`).
- **Waves are paced by the stage's age**: half a millisecond apart at first, 12 ms at most on a small
  cluster, and at once after a quiet one.
- **Five seconds in which no worker does anything, with work left, asks for a new epoch.** The transport
  reports broken links, so this should never be needed; it is there so that liveness does not rest on that.

## The model

`verification/model/recovery.pml` has two partitions, four facts, one exchange and two faults, at each of
which either partition may keep its state, fall back to a checkpoint or lose everything.

| variant | states | result |
| --- | --- | --- |
| as built | 4,366,953 | no error |
| one wave | 927 | finishes with a fact missing |
| survivors do not fire again | 57 | the same |
| a generation is covered without draining | 55,308 | the same |
| missed rewinds are ignored | 200,403 | the same |

The first version let each worker notice a new epoch in its own time. It had passed 5 GB after two minutes,
and was stopped. Workers that lag in an old epoch meet only each other, which is the same as a later fault,
so the epoch now changes in one step and only the rewind reaches workers separately. The model does not
have the narrowed re-firing of [recovery.md](recovery.md); the simulator does.
