# A large key was found to be a hub only after 15 seconds

**Found by** a developer, who ran the case of [the lost slice](lost-seconds-omits-a-slice.md) again on `d16884d6`.

**How it showed.** A node was killed 25 seconds into a count of one halo's pairs. The query made 16 to 18 seconds of joins more than it needed, and `lost_seconds` was under 1, in three runs of three.

**A wrong guess.** We took it for the old bug. But a trace showed that the crash repeated next to nothing. The stage had been given up at 15.3 seconds, [for its large key](unbounded-slices.md), and the crash met the second plan, which resumes from its marks.
The same joins are wasted with no fault. The case tolerates 15 seconds, and so could only pass narrowly.

**Cause.** A key counted as a hub only once it had used up all of its 15 seconds.

**Fix.** After five seconds in one window, the key's time is foretold from the share of its rows that have been begun. The vector under way counts as done, so the estimate is low for rows of equal cost. The case then repeated 9 and 12 seconds, in two runs.

| not done | why |
| --- | --- |
| Add the stage that is given up to `lost_seconds` | That figure belongs to a fault, and a query with no fault has none. `stages` lists such a stage with its seconds, as not sealed. |
| Lower the limit to five seconds | It would give up stages whose keys end in time. |
| Foretell sooner | A pause counts for two seconds, and must not have a stage given up. |

**Cost.** A key whose first rows are its dearest, as with `a < b`, may be taken for a hub from about nine seconds. A key of one vector of rows still takes the whole 15.

**What is left.** The second plan repeats joins too. For a key of 132 million pairs, it made 181 million with no fault, and 192 million with a crash that reported 1.3 seconds. Those are single runs.
In 0.3.0, a key of 225 million pairs took 292 million joins, with no fault. By reading, a batch that holds its generation open is parked and begun again. That was not traced.

**Tests.** `UnsavedWorkTest.aLargeKeyIsFoundToBeAHubLongBeforeItsLimit`. `aLargeKeyThatWillEndInTimeIsNoHub` guards the other side, and passed before too.
