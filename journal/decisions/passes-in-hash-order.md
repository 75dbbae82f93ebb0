# What a deep recursion spends on eight machines

**Overtaken in part.** [Departures](departures.md) now decide when rows are sent, and [relays gather them](gathering-at-relays.md).

**The question.** A node spent 66 processor seconds on shortest paths over its 150 million edges. One local node with as many takes 18. Which of several ways to send fewer packets
and touch fewer pages closes that gap? One machine cannot say: its packets cost a tenth as much, and it has no way to limit one process's page cache.

**Outcome.** Passes in hash order made a third more facts in the same time, in one trial on noisy machines. Nothing else showed a clear gain. The aim of 30 s with a loss is not shown to be met.

## The roofline

One thread reads seven runs of 10.7 million forest rows. A fact reads five series and its slot. The figures are nanoseconds for each fact.

| keys at a time | huge pages | small pages |
| --- | --- | --- |
| 768, in any order | 340 | 430 |
| 3,072, in hash order | 298 | 305 |
| 768, with every column unpacked | 167 | 173 |

An overlapped miss takes 15 ns there, so six take 90. A packed read costs about 30 ns of instructions besides. Unpacking costs 1 ns a byte, which a query that reaches a quarter of the keys never earns back on wide columns.

## What was built

- `BatchCoalescer` joins up to eight vectors for a partition, and orders them by hash.
- While no value has improved for 32 vectors, as in a forest, arrivals gather for four steps. The queue then also keeps their order, and does not split them by rank.
- An idle worker holds its rows for as long as making its share would have taken. A busy one flushes as soon as it has its share.
- A column is unpacked once it has had a probe for every 20 bytes ([later 6](fewer-misses.md)). Before, one for every 8 values sufficed.
- The search among packed keys has no branch. Its share of a profile fell from 4.7 to 3.5%.

## On the machines

Eight virtual machines of 2 cores, with 1.2 billion edges. One lost up to two thirds of its time to its host, and whole queries took 63 to 94 s, whichever changes were on. We stopped that node, and then counted the facts that seven made in 18 s.
The switches were never committed.

| millions of facts in 18 s | first series | second series |
| --- | --- | --- |
| all the changes | | 160 |
| ordered, but not gathered | | 142 |
| neither | | 119 |
| all but the new flushing | 112 | |
| all, with four times the credit and no spinning | 120 | |
| all, with nothing unpacked | 126 | |

Each figure is one run, and only those of one series compare. Three more runs are left out. Two made 84 (all the changes) and 69 (neither) while partitions were moving, and one made 14 with a cold cache.
So **the new flushing is unproven.** On eight local nodes with 100 million edges it changed neither the packets nor the time. **It was taken back,** since it also made crashes cost 67 to 124 s in three drills, which pass without it. It is in `308663aa`.

The slowest machine was busy 95% of the time, and set the pace. Of that, 28% was waiting for the index and the slots, 17% the network, and 9% the kernel under the workers, mostly for fresh pages.

On one local node with 150 million edges and small pages, the passes took 12.5 and 12.4 s, against 13.4 and 12.2 without. The old rule for unpacking took 13.7 and 13.1.
Four local nodes with 50 million edges gain nothing: repeats took 4.5 and 4.2 s, against 4.3 and 4.1 at `4c4e0964`. On 30 million power-law edges both builds take 1.5 s.

## The realistic graph

100 million edges from the same files, on 8 fresh nodes of two threads with TLS, on a quiet machine of 32 cores. The builds took turns, and their digests agreed.

| seconds | first run | repeat |
| --- | --- | --- |
| `d8849938` | 13.1, 12.1, 11.4 | 7.4, 7.6, 6.9 |
| `c9f7e954` | 7.0, 7.3, 6.1 | 4.4, 5.0, 4.1 |

That is 1.7 times as fast, so **the aim of three is missed.** Both builds join 1.4 rows for each edge, and the new one takes 1,500 to 2,000 hops. A first run takes 50 processor seconds more than a repeat, which we take for compiling.

## What failed

| idea | result |
| --- | --- |
| A verified copy of each series, still packed (`5085c7bb`) | A read takes about 12 ns less than from the file, and an unpacked one 21 less. It would gain 3% over unpacking the narrow columns. |
| A table of guesses that fits the cache (`5085c7bb`) | No gain: its arithmetic costs what the miss did. |
| Returning credit on frames of data | At most 4% fewer packets. |
| Growing hashed slots fourfold | Not timed alone. It made a small stage take turns in memory. |

We had guessed that packets were the gap, from 16,000 TCP segments a second. Most of those belong to the machines' tunnels. The node itself sent about ten frames on a link for each layer, of 5 KB each.

## Among 200 nodes

In the simulator, with links of 12 ms, a graph with many routes took 46 ms for each of its 30 layers, and a lost relay cost 1.9 s. It joined 4.9 rows for each edge, on processors that were otherwise idle.
The drill `SWEEP_AMONG_RELAYS` does the same on 56 nodes. The simulator has no sockets, so it does not run the budget of packets, and that graph's frames are too small to skip a relay. Reading that code led to two changes, neither of them timed.

- The first large frames would have dialled 40,000 links at once, which [once got a node evicted](routing.md#on-197-machines). A large frame now takes its relay until a direct link is open, and a node opens 40 a second.
- Rows that take a relay always passed two combiners, though in a forest neither ever drops one. Those are now bypassed while they drop under one row in 128.
