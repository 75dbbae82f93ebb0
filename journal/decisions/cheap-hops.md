# Few packets for each hop

**Overtaken in part.** [Departures](departures.md) replace the wait of 2 ms, and the flush at every wave.

## The problem

A worker flushed whenever it ran out of work. Each small packet woke other workers, which flushed smaller ones. On 8 machines, shortest paths through 900 layers counted 28,000 hops, and packets took about 40% of the processors.

[A budget of packets](first-runs.md) was meant to prevent that, and applied while workers were busy half the time. It allows 1,400 writes a second on two cores, which on seven links is one every 5 ms. So the 5 ms that a hop was known to cost
was probably ours and not the network's: on one machine with idle cores, 900 layers also took 5.5 s. And workers that wait for the budget are no longer busy, which lifts it again.

## The options

| option | verdict |
| --- | --- |
| A fixed delay before a flush | Not built. A thin recursion would pay it at each of its hops. |
| A delay in proportion to the last flush | It makes the next flush larger, and so [settles at the longest delay](lineage.md). |
| Wait for an acknowledgement, as Nagle's algorithm does | Not built. The acknowledgements are packets too. |
| Hold rows until they are a share of all that circulate | **Chosen** (`FlushPolicy`). It needs no knowledge of the machines' speed, and a thin frontier is never held. |

Waves count the rows in transit and the facts that are due. The fewest packets possible are one on each link for each layer, which is what rounds would send. Held rows leave with the next wave, or after 2 ms in which nothing arrives.

The forest with 12.5 million facts, on four nodes of one thread that share four cores, with TLS. Each figure is one of a cluster's third to sixth queries. The switches are in `79c04344`.

| share held | budget of packets | seconds | processor seconds | packets on a link for each layer, simulated |
| --- | --- | --- | --- | --- |
| none | while busy, as before | 3.84, 3.89, 3.80, 3.87 | 12.4 to 12.7 | |
| none | no | 3.87, 3.65, 3.65, 3.44 | 12.1 to 13.6 | 12.5 |
| **a half** | **no** | 3.68, 3.28, 3.28, 3.25 | 10.8 to 12.2 | 3.9 |
| nine tenths | no | 3.84, 3.58, 3.37, 3.32 | 10.6 to 12.4 | |

On the 8 machines, this and the cheaper probes together took the hops from 28,000 to 5,800.

The budget still applies beside other stages, and on more than 8 nodes, where one flush is dozens of packets. Those cases were not measured again.

The receiver now also joins small batches for one partition before it merges them (`BatchCoalescer`), since misses overlap only within a vector. That was not timed by itself.

## Waste against hops

A weighted graph of 150 layers with 2.3 routes to each vertex, on 8 simulated nodes, seed 1 (`HOPS_OF_5_MS` and `HOPS_OF_25_MS`):

| latency | joins for each edge | latencies that pass for each layer |
| --- | --- | --- |
| 5 ms, where the processors are the limit | 1.15 | 2.3 |
| 25 ms | 2.25; with held rows 2.37 | 1.1; with held rows 1.2 |

So the [window](scheduling.md#a-horizon) already spends idle processors on waste rather than wait for more hops, and it was left as it is. On real processes the realistic graph joins 1.2 to 1.3 rows for each edge.
