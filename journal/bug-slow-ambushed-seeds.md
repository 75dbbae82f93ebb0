# A few ambushed seeds miss the deadline

**How it showed.** About one in a thousand has a query that is still running three minutes after the last fault.

**Cause.** We traced three of the four known seeds, and the fourth passes now. Nothing in them is stuck, and the faults have little part in it. The simulator draws a program and a pace independently, and now and then
draws a heavy program for nodes that handle a few thousand rows a second.

- Seed 200,483 joins 670,000 tuples, since a rule matches its trigger against a computed key. **With no fault at all it takes 258 s** at that seed's pace, and 9 s on the simulator's fast nodes.
- In seeds 300,009 and 501,168 an analyst runs several queries one after another, of up to 100 s each, and the deadline is for all of them. The last is submitted over a minute after the faults have stopped.
  In 300,009 it is a product of two relations, of which it had made 170,000 rows.

**Fix.** None. Nothing in recovery can mend a query that misses the deadline without faults. An index on a computed key, and aggregates that are pushed through a product, would mend these two programs, but
they are new optimisations, and the next heavy program would miss it again. Adding a query's fault-free time to the deadline would be sound, but it has twice been taken out as an excuse, so the deadline stays.

**Test.** `SlowSeedsTest` is expected to fail.
