# Keys that were chosen to collide stalled workers, loads and the leader

**How it showed.** A block of 500,000 symbols with one hash took an hour to decode, and held a load slot or a planner thread meanwhile. A million
numbers with one hash made a worker's steps so long that other analysts' queries stopped.

**Cause.** Every table used `Hashing`, which is fixed because files are laid out by it, and is easily inverted.

**Fix.** The tables in memory use `SecretHash`, which each process seeds at random: the symbols' dictionary, a file's list of symbols, the stores' indexes,
the search for repeats and the table of one group. It decides only where an entry lies, so no answer, file or simulated run depends on it, and `ArchitectureTest`
exempts that one class. A file's buckets must keep their hash, so an index with over 256 keys in one bucket is refused, and fails only its own query or load. Interning a symbol now
hashes it twice. Chosen keys can still fill one partition, which is merely slow.

**Test.** `CollidingKeysTest`. `SimulationTest.anotherProcessReplaysTheSameRuns` shows that runs do not depend on the seed.
