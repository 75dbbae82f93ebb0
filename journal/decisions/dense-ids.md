# Dense ids against hashing sparse ones

**Overtaken in part.** [Positions were tried again](cost-of-a-fact.md) on a later engine, and again not kept.

The one thread that Accrete is compared with is given ids from 0 to n. Real ids are sparse, and the engine hashes
them in three places: the sent-cache, routing, and the store. What would numbering them be worth?

## What it gains

Commit `dc58999` has the generator hand out dense ids for nothing. Each is a row in a partition, that partition,
and eight bits chosen to make it hash there, so routing and table files need no change. Switches then replace
the hash tables by plain arrays.

Shortest paths on 64 million power-law edges, index kept, two nodes of four threads on an 8-core EPYC virtual
machine. Four clusters were up together and took turns, seven times. The three dense ones gave one digest.

| | seconds: median and range | MB sent by the first query |
| --- | --- | --- |
| sparse 64-bit ids, 4 MB sent-cache | 0.79 (0.75 to 0.81) | 665 |
| dense ids, still hashed: four bytes in files and batches | 0.69 (0.65 to 0.73) | 364 |
| and an array of rows in each store | 0.64 (0.59 to 0.66) | 364 |
| and an array of the best value sent, in each worker | 0.58 (0.50 to 0.61) | 314 |

So all of it saves 27%. We had estimated that the store's array would halve merging; it saved 7% of the query.
The largest step is merely that the numbers are shorter, which packing already gives to anybody whose ids are.

## What it costs

The edges must be renumbered: find the vertices, and join every edge with them twice. Written as rules (with a
cheap stand-in for the numbering itself) those stages took 3.1 to 3.8 s with the code compiled, and that is before
the index is built. It is the gain of some sixteen later queries, and the answer must still be translated back. A
purpose-built stage would be quicker than the rules, but it would still move every edge twice more.

The sender's array has an entry for every vertex in every worker: 8 GB each for the two billion vertices that 30
billion such edges have. And a rule that computes with an id, or joins it with another table, needs the real one.

## The decision

**Ids stay sparse**, and `38e4d68` removes the trial. The last row of the table did show that remembering more of
what was sent pays even when it misses the cache, so the sent-cache now grows
([hot-loops.md](hot-loops.md#the-sent-cache)). At 32 MB that saves 16%, on any ids and in bounded memory.
