# Runs on eight machines

**The question.** Do the run format and the three new plans hold at 150 million rows for each machine of 2 cores and 8 GB? The format cannot change afterwards.
One machine cannot answer that: it lacks the disk for three copies of 1.2 billion rows, its page cache holds everything, and its bytes and hops cost almost nothing.
