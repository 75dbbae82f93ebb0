# Lookups go round a silent node

A silent node is now waited for, for up to 10 s. Before, its eviction after 1.5 s had hidden how often small queries went back to it.

| step | before | now |
| --- | --- | --- |
| placing | the silent node looked the least busy, so it kept getting queries, and each waited 750 ms | it is avoided, and its queries are begun elsewhere after 250 ms in which it has ended none |
| fetching rows | another holder after 100 ms | the same |
| writing the answer | each partition of the silent node cost all waiting answers 250 ms, whenever its turn came | partitions with a silent holder are passed over, and a silent cold replica is not waited out |
| reading the answer | 3 s for each read whose first holder was silent | the next holder is asked too after 150 ms, and the late one is then asked last |
| the client's page | 1.9 s, for a probe of its silent node | 0.4 s, if the output has at most 4,096 rows |

The failure detector calls a member silent after about half a second, which is why `LateNodes` has evidence of its own.
We did not simply shorten the 750 ms. On a busy cluster, that would run every query twice just when there is no room. A node that keeps ending queries is never gone round.

## In the simulator

`LOOKUPS_GO_ROUND_SILENT_NODES` asks 210 questions at ten a second, beside shortest paths on eight slow nodes. Three nodes are silent in turn for 5 s, and none is evicted. The times are from submission to completion, for four seeds.
They cover the first three rows above together, and were taken with 200 ms for the 250.

| | median, ms | 99th percentile, ms | answers over half a second |
| --- | --- | --- | --- |
| before | 56 to 68 | 834 to 981 | 10 to 14 |
| after | 55 to 59 | 344 to 518 | 0 to 4 |

The simulator has neither the client nor `PartRowReader`. `HedgedRpcTest` counts the holders that a read asks.

## On real processes, it is not shown

We had only three cores, of a machine whose load was 60 to 85, for four nodes and the client. One question by itself took 0.2 s there, and 0.05 s on a quiet machine.
The command was `bin/benchmark --scenarios galaxies --rows 400k --nodes 4 --threads 1 --memory 1500M --repeats 3 --seed 1 --programs 'noise|silence'`.

| beside two heavy queries, on noisy nodes | median | 99th percentile |
| --- | --- | --- |
| before, at 7 questions a second, with the simulator on the same cores | 121 s | 163 s |
| after, at 3 a second | 5.8 s | 123 s |

The rows cannot be compared, and both are collapses. We kept no logs, so it is a guess that the cause is the overload described below. Both runs were stopped before the phase with silent nodes had ended, and before the comparison with stages.

## What is left

- **A silent leader** still costs an election, and some seconds.
- **`mergers` and `ex-situ` are no longer small queries.** The first scans all of `stellar` for its check of missing snapshots. We did not find the second's cause. Each took 8 to 15 s in stages on three busy cores, where the other questions took 0.3 s. The `galaxies` scenario now says so, and leaves them out.
- **Overload feeds itself.** An attempt's 5 s include its waits for a turn. Forty questions at once on three cold, busy cores passed that limit together, went on in stages, and one took 190 s.
