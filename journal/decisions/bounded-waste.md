# Bounding wasted joins

**Decision.** A stage's waste is counted over its whole life, and narrows its window once it is large. A recursion that no window can help starts again, once, in topological order or on one worker.
Two quadratic shapes get plans of their own. A recursion that wastes little is not touched, so the deep forest and the flood wait for no further wave.

**Three times the least joins is not reached on every graph.** [What is left](#what-is-left) lists the exceptions.

## The problem, and what each change gained

Unless it says otherwise, a row is one run on four nodes of one thread, which shared three cores of a busy machine. The same query's time varied by half there, so trust the joins. The builds ran one after the other, and their answers had the same digests.
Each row is moved by only one of the changes.

| graph | change | millions of joins, before | after | seconds, before | after |
| --- | --- | --- | --- | --- | --- |
| a gate that improves 48 times, 2 million edges | `SpeculationLimit` | 106 | 4.2, 5.2 | 12.8 | 4.4, 4.8 |
| a hub with a quarter of 2 million edges, which improves 200 times | the same | 301 | 6.5 | 29 | 12.7 |
| longest paths, 900 layers, 1 million edges | `TopologicalRecursion` | 67 to 71 | 1.4 to 1.8 | 4.8 to 10.6 | 3.8 to 9.5 |
| the same with 6 million edges | the same | 132, 137 | 9.1, 9.2 | 12.3, 12.5 | 8.9, 10.1 |
| negative weights, 900 layers, 270,000 edges, one process | the same | quadratic | 0.54 | | 2.0 |
| shortest paths, 20,000 layers, 1 million edges | `GatheredRecursion` | 2.9 | 1.0 | 35 | 4.8 to 5.2 |
| components at three thresholds of a path of 12,000 edges, one process | `SeededKeys` | quadratic | 0.21 | | 1.7 |
| the next of 6,000 values, one process | `SortForNearest` | 36, by count | 0.006 | | 1.2 |
| 100 layers, 1 million edges | none | 1.2 to 1.3 | 1.2 | 1.2, 1.8 | 1.5, 2.1 |
| a grid of 1.4 million edges | none | 2.1, 2.2 | 2.1, 2.3 | 4.2, 5.0 | 4.2, 6.2 |

The joins of the stage that is given up are included. In the drill `LATE_SHORTCUTS`, the limit takes the joins for each edge from 11.6 to 2.4.

## A vertex that keeps improving

[The window](scheduling.md#a-horizon) forgets half of its waste at each wave, and doubles while it sees none. So it was wide open again by the next offer.

| option | verdict |
| --- | --- |
| Limit all firings beyond the frontier to a multiple of the settled ones | Not built. In a forest the frontier lags at the slowest machine, and the others would wait for it although they waste nothing. |
| A quota of firings for each wave, as in rho-stepping | Not built. The far facts of a partition use up its quota, and its near facts then wait too. |
| **First firings are free. Once 30% of all firings were superseded, the window is twice what the frontier gained in its last eight moves** | Chosen. |

Each fact then fires once for nothing, 0.43 times until the limit applies, and once more with its final value. A wave that falls between a fact's sending and its arrival sees the next best fact as the frontier, which may be far off.
So while the limit applies, the horizon passes a gap only when no row circulates.

## The limit on 200 machines

Shortest paths of the realistic graph had 2.5 of 12.5 billion facts after 220 s, where 0.2.0 had finished in 259. Each epoch began with no horizon, and wasted 60 million firings before its first waves returned.
The limit then closed the window to nothing, since the frontier had not moved. It took 15 to 40 s to open, and then doubled at each wave, into the next burst. A wave took 0.2 s, and waste showed only some twenty waves later.

Fixed windows, for 15 s each within one query on 196 noisy machines, showed where the best one lies:

| window | 100 | 200 | 400 | 800 | 1,600 | 3,200 | 6,400 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| million firings a second that were not wasted | 13 | 23 | 35 | 33 | 53 | 44 | 34 |
| share wasted, % | 0 | 1 | 4 | 12 | 37 | 66 | 73 |

| first minute of one query each | billion facts |
| --- | --- |
| as it was | 0.5 |
| **a grace of 2% of the input's rows, a window that outlasts an epoch, and growth by twice the frontier's advance** | **2.1** |
| the same, with waste remembered for up to ten waves, and bolder growth | 2.6 |

The three parts of the second row were not timed apart. The third row lost, since it narrows too slowly: the drill `HOPS_OF_25_MS` made 2.8 joins an edge, where 2.6 are allowed. It is in "Widen a window in step with its frontier, and keep it through epochs".

## Values that improve

| option | verdict |
| --- | --- |
| Oldest key first, within a horizon | [Tried before](scheduling.md#when-the-best-fact-is-the-wrong-one-to-fire). Age says nothing if every vertex is a seed. |
| Ranks from depth | Not built. The least depth is no topological order once edges skip layers, and the greatest depth is itself a longest path. |
| Always count down | Not built. It joins the whole graph for a query that reaches little, and takes about twice as long on trees. |
| **Count down once the joins have cost as much as that would** | Chosen. |

The earlier entry expected three joins an edge, one of them to find what is reachable. That pass is not needed: a vertex with no value sends misses, and a recursion that has made a quarter as many joins as there are links can afford them all.
The countdown needs no knowledge that the graph is acyclic. Its results are final wherever it finishes, and the recursion as written continues from them if any key still waits.

**Forty times fewer joins gain only a quarter to a half of the time here.** We had expected more. The wasted joins were mostly done by workers that would otherwise have waited for a hop, and the countdown waits for two hops a layer.

The first review took the links for each key from the running stage's tables, which have no sketches. It would have taken any graph of more than four links a vertex for a wasteful one. It now asks the catalogue.

## Thin recursions

After as many hops as one worker would need to handle the whole input, the links and the facts are routed by the empty key. The gathered links are a table of the query, and no cached index, so that no later query chooses them.
Contracting chains was not built, since layers of 25 vertices have none.

Of about 4.8 s, 0.9 go before the first stage, probably into the attempt as a small query. Then 2.2 go into the first 1,024 hops, 0.3 into gathering, 0.8 into the recursion and 0.5 into spreading its answer.
That is 4.1 to 4.6 times as long as 100 wide layers take, where the aim was 4. Fewer hops would also gather walks along one merger tree, which are about to end by then.
The small query has already made over a thousand round trips, and could pass that on.

## The next value

The first version trusted any estimate, and sorted as soon as it expected a million pairs. The library's check for missing snapshots then took several more stages in `sublink-trees`, since a `min` column is guessed to have
as many values as the square root of its rows. The pass now needs eight million pairs, and leaves alone what depends on such a guess.

## What is left

- The next value is still found by pairing if it comes from a recursion or an aggregate. Choosing when the true sizes are known would mend that.
- The limit counts facts, not joins, and allows each partition 1,500 wasted firings a second. So the hub above costs 3.2 times the least, and a small or slow stage may cost more.
- The leader hears of joins every 0.2 s. With 60,000 edges and fast simulated workers, longest paths made 7.5 joins an edge in all.
- A cycle stops the countdown for all keys behind it. Ordering the strongly connected components would mend that.
- Mutual recursions, refreshes, and labels that are passed on unchanged along one-way links are not ordered. A thin recursion whose values improve is not gathered.
- Only the limit was run on separate machines.
