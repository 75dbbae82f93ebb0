# Keeping one analyst from stopping the others

**Overtaken in part.** The counters of memory are now [one tree of reservations](pool.md).

A review at `0106c5a` found six ways for one user to stop everyone. We reproduced them, and some twenty relatives,
on three local nodes of 1,200 MiB and two threads, on a busy machine. While the hostile analyst worked, another
submitted a tiny query. Each figure is from one or two runs. [docs/reference/limits.md](../../docs/reference/limits.md) has today's limits.

| hostile request | before | after | the tiny query took |
| --- | --- | --- | --- |
| a pattern of 1,818 states on 512 KiB | every query hung, also after `cancel` | fails at once | 0.1 s |
| the same on 8 KiB, 100,000 times | not tried | runs until cancelled | 0.2 to 0.4 s |
| 20 rules of 1,024 alternatives | nodes ran out of heap | 8 are taken and 12 told to retry | 0.1 to 0.2 s |
| 20 rules of 600 atoms, then the leader is killed | not tried | the next leader serves others | 0.1 to 0.8 s |
| 20 `explain`s of that rule | every query hung | refused after 10 s | 0.2 to 0.8 s |
| six floods of 160 KB symbols | a node died | each fails alone | |
| fetching 70,000 rows of 5 KB | a node died | 359 MB in 6 s | |
| 3,000 rows of one 640 KB symbol | internal error | complete in 1.1 s | |
| 27 programs of 7.5 MB | the coordinators died | refused | |
| three queries with 7 MB of facts | a new epoch | complete, in the same epoch | |
| a request id of 17 MB | five new epochs | refused | |
| 40 endless queries | others stayed queued | some run, the rest wait | 0.2 s |
| 5,000 idle connections | locked out | the oldest are closed | 0.2 s |

Two seconds after cancelling, the three nodes together used at most 0.6 of a core in every case, about as when idle.

## One rule for sharing

A fixed cap for each analyst wastes a cluster that has one user, and a few greedy users still fill it. Switches share
their buffers by Choudhury and Hahne's dynamic threshold: a port may hold a multiple of what is free. We use that, with
a multiple of two, for places, the queue, connections, bodies and the coordinators' memory (`FairShare`).

## Planning

A deadline alone lets twenty hostile rules hold one thread for twenty deadlines. A thread for each query lets them take
the leader's cores and heap. Only the third option was built: a feedback queue on three threads (`PlanningPool`). A plan is
a pure function, so it can be stopped and started again, and an uncontended one never is.

That contained slow plans, but did not cure them. Nine tenths of their time went on join orders, whose effort was bounded for each clause and not for
their number, and which tried every remaining atom at every step. A group of over 64 clauses now shares the effort of 64, and a rule that cannot afford every move tries
24 atoms that join with what it has. On a busy machine, in one run each, the rule of 1,024 alternatives ran in 11 s in place of 58, and that of 600 atoms in 9 s, where it had
failed after 60. Smaller programs get the plans that they had.

Time limits count the gaps between checks, each capped, since a paused leader must not fail a query.

## Regular expressions

We first meant to bring in a linear-time matcher. RE2/J was already there: its time is linear in the text *times* the
pattern, 10⁹ steps for one row of the finding, and a step had 1,024 rows. So one match is bounded, and costly expressions
are computed a slice at a time (`TextCost`). A deadline on the step would have been simpler, but would have failed
honest queries for the size of their vectors. `contains` was quadratic, and is now Knuth, Morris and Pratt's.

The bound on a match is a resource limit and not an evaluation error, so like running out of memory it can depend on the plan.

## The heap

Symbols had a limit for each stage, checked after each step, and one step could allocate a gigabyte. Now the dictionary asks
before it grows, of one budget for the node. Moving symbols off the heap, where they could spill, would let the flood
finish. It was not tried.

The first version failed any stage that held more than an equal part. With twenty stages that is 2 MB on a small node, so
a flood could have failed a bystander. Now the analyst who holds most loses their largest stage.

What the relatives found, after the findings themselves passed:

- The rule of 1,024 alternatives, once planned (50 s), killed all three nodes with the buffers of its channels.
  They are now charged before they are made. Those nodes did not even exit, as `Halt` needed heap for its message.
- 1 MB of inline facts is a million tokens, and killed the node that compiled it. Hence the limit on tokens.
- 400 outputs in one stage cost an election: their samples rode on one wave. A stage's samples now share 6 MiB.

One leader exited without a word during a run with 99,000 facts as text, and did not in six more, three of them with two
thirds of the heap. A full heap could then end a node silently, which it no longer can. But a second copy of our script
was killing nodes by process ids that may have been reused, so we do not know. We have since seen the same
work fill a small leader's heap with copies of the facts, which [is now bounded](#one-budget-for-the-heap). That is the likely cause, but not a proven one.

## One budget for the heap

On real machines, nodes of `--memory 448M` ran out of their 128 MiB. We had guessed at the send queues. Four local nodes, one with
a disk slowed to 20 operations a second, reproduced it within a minute, and the heap dump showed otherwise: 42 MiB of symbols, one
page of JSON as 17 MiB of strings, and a block being loaded. The queues were nearly empty. The symbols really took 56 MiB, since only
three pages of 256 KiB and a header fit in one of the collector's regions.

So the caps did not merely add up to too much: the largest users had none. We then tried relatives, for 25 to 45 s each, and read the dump of each that failed.

| hostile work | what filled the heap | now |
| --- | --- | --- |
| 10 MB of JSON with 2.5 million strings | 85 MiB of strings | a limit on tokens |
| blocks of 64 MB, of 3 million symbols, of one 50 MB symbol, of 8 million columns | the decoded block | room is reserved from the block's header, before its body is read |
| 99,000 facts, again and again | about ten copies on the leader | limits follow the smallest node, and the catalogue counts against the budget |
| loads of 150 relations, and hundreds of indexes | samples of up to 768 KiB for each table | samples shrink, and both have a share of the catalogue |
| 24 requests at once for the tasks of 10¹¹ generated rows | 79 MiB of tasks | they reserve room too |
| 100 outputs in one stage | 64 MiB of send buffers | they are shorter when there are many, and all but the first 16 are charged to the stage |
| 21 heavy recursions, with slow disks and pauses | 95 MiB of batches in inboxes | many stages share three credit windows (`SharedCredit`) |

Fixed parts that add up would have been simpler, but our own client's largest block needs half of a small heap. A stage cannot wait
for room in the middle of an operator, so stages have a guaranteed quarter. A request waits only while it holds nothing, which rules out deadlock.

The first version let 100 connections that neither sent nor read hold all the room: others fetched 20 pages in 40 s. With slow
clients cut off when someone waits, it was 2,147.

One program of 14 rules of 1,024 alternatives took more than the whole of the coordinators' share, which was checked before its size was
counted. Nobody else could submit anything for 49 s. A query is now admitted only if it leaves room.

The first bound on data sets failed honest loads on 24 real machines. It let each analyst's samples take a quarter of the room, and 14 loaded at once.
The allowance is now common to all, and others' open loads can only delay a load. Heap dumps from those machines also showed 34 MiB of send buffers, which grow
with the partitions and so were small on four nodes. Running stages now share one allowance for them. Charging every buffer to its stage was a mistake:
the library's `components` became the largest holder, and was failed in place of a flood of symbols.

With narrowed windows and a slow disk, a stage could wait over 5 s for its turn on one worker while all its senders waited for credit, which the leader took for a lost message.
A stage that has rows waiting and has had no turn now counts as making progress, which was not enough, and a wave that is held up counts as two seconds at most. With 21 heavy
queries and a slow disk, six runs of nine had such a recovery before the second change, and none of three after it. Their heaps peaked at 97 to 109 MiB of 128 after a
full collection. One earlier run had exhausted it, before requests made way for inboxes.

Shrinking every stage's window by the number of stages would have let 30 idle queries slow the main job. Sharing by what is really in flight does not.

## Programs in the log

Storing programs and facts as tables would take them out of the coordinators' memory altogether, at the price of two
fsyncs before every lookup, and of a query that cannot be planned while two nodes are away. We kept them in the log, and
bounded them. So an analyst can have only about three queries with 7 MB of facts at once on nodes this small.

## A dead node's port

| option | |
| --- | --- |
| TLS on every local cluster | sound, but every `curl` and browser would need the certificate |
| the node proves itself, then gets the token | the node can die between the two, and HTTP libraries reconnect silently |
| a signature with a time in it | a wrong clock locks people out |
| **a token bound to the address and a nonce of the process** | one more round trip for each node; a stolen one is good nowhere |

Only the last was built. It keeps the token safe, but does not stop the impostor from forging answers.

## Cancelling a seal

Sorting and writing a table ran to its end on the node's compute threads, which other queries need for their own seals. With 20 million rows in a partition, two
nodes stayed busy for 2 s after `cancel`, and it grew with the size. The writers now check between blocks of rows, and the nodes were idle within 0.5 s.

## Stuck threads

Ending a node with a stuck worker would hand the same rows to the next node, and end that. So the query fails first, and the
process ends later. We know no program that still gets a thread stuck, so this is tested only with a fake clock.
Its first version [ended healthy nodes](deep-graph.md#what-only-real-machines-showed) that were waiting for pages.
