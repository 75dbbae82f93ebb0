# A few ambushed seeds miss the deadline

**How it showed.** About one in a thousand has a query that is still running three minutes after the last fault.

**Cause.** We traced three of the four known seeds, and the fourth passes now. Nothing in them is stuck, and the faults have little part in it. The simulator draws a program and a pace independently, and now and then
draws a heavy program for nodes that handle a few thousand rows a second.

- Seed 200,483 joins 670,000 tuples, since a rule matches its trigger against a computed key. **With no fault at all it takes 258 s** at that seed's pace, and 9 s on the simulator's fast nodes.
- In seeds 300,009 and 501,168 an analyst runs several queries one after another, of up to 100 s each, and the deadline is for all of them. The last is submitted over a minute after the faults have stopped.
  In 300,009 it is a product of two relations, of which it had made 170,000 rows.

Given more time, all three end as they should. The late query takes 229, 313 and 239 s. With every fault taken out, the first two take 258 and 301 s, and the third begins a minute after its last fault.
Seed 700,001 passes today.

**Fix.** None that we kept. Nothing in recovery can mend a query that misses the deadline without faults, so we tried the optimiser. `HoistInvariantJoins` was made to index a join on a computed key.
That brought seed 200,483 from 229 s to 136, within the deadline, and did nothing for the other two, at 322 and 239 s. It also builds a join of any size before the recursion has asked for one row of it, and no statistics say when that pays.
Each of the others needs a new optimisation of its own, and the next heavy program would miss the deadline again.
Adding a query's fault-free time to the deadline would be sound, but it has twice been taken out as an excuse, so the deadline stays.

**Test.** `SlowSeedsTest`. All four seeds pass at `9c862af9`, after the data path was rebuilt. We did not trace why, or search for new ones.

**Seed 408 is the same, and no hang.** At `697a3d57` its program takes a mean over a join of 3.3 million tuples, on nodes that handle under 2,000 rows a second. Its counts rise steadily, at the same pace
with its faults and without them. With no fault and ten times the deadline, it is exact after 1,248 s. The mean stands in a recursive rule whose recursive atom never matches. The reference evaluator therefore skips it, while the plan computes it for every group before the recursion begins.

**Its fix.** An aggregate that is expected to join over a million rows, and 64 times what it reads, now waits until the recursion asks for it, if the rule's recursive atoms are only a condition. That reuses the rounds in which a recursion tells an aggregate its groups.
The query now ends after 11 s. Our first attempt covered only aggregates with no group, and did nothing, since this mean has one for each vertex.

**Cost.** Where the condition does hold, such a recursion takes a second round. An aggregate whose groups are linked to the recursive atom is still computed for all groups, since asking for each could take a round for each step.

**Test.** `SlowSeedsTest.soDoesOneWhoseAggregateIsNeverRead`, and `PlannedRoundsTest.aDearAggregateIsComputedOnlyOnceTheRecursionNeedsIt`.
