# The test of the usual quota ran into its time limit

`anEndlessRecursionStopsAtTheUsualQuotaAndHarmsNoNode` failed one whole run, because its query had not ended after five minutes. The same commit had passed with 251 s.

## The cause

It was neither a hang nor a regression. A node of 256M has 32 MiB for data and a quota of 2 GiB. Since sets are flushed as runs, a fact takes under 8 bytes of that quota,
so the query must spill 286 million of them. All figures are single runs on a 32-core machine with a load of 40 to 60.

| build | cores | time | processor time |
| --- | --- | --- | --- |
| `4719ff91` | 2 | 302 s | 579 s |
| `4890e88f` | 2 | the same rate: 259 million facts at 281 s, against 269 | |
| `4890e88f` | 4 | stopped at 44 million facts, after 25 s. That rate gives 160 s, and it falls as runs accumulate. | |
| with the changes below | 4 | 112 s | 337 s |

In a whole run the node also got only a share of the three cores that it wanted. Each node has a session of its own, and Linux shares processors among sessions equally.
The workers' own niceness counts only within their session, so it was not the cause.

## What was slow

A third of the time went to the checksums of spilled memory. Rates are of stored rows, over the first 15 s on four cores, and each row includes those above it.

| change | million rows a second | what the profile showed |
| --- | --- | --- |
| none | 1.8 | Filters had filled the memory, so memtables and write buffers spilled too. Building a spilled filter wrote at random. |
| Cold blocks leave 24 MiB once something has spilled, and filters are built in segments. | 2.1 | Merging fell from 27% to 13%, and building filters from 9% to 3%. |
| A set takes pending facts back only two vectors ahead. | 2.4 | Nearly half of all stored rows had been facts that were taken back and flushed again unfired. So new facts come twice as fast. But they all meet the filters, which rose to 44%. |
| Filters carry their checksums in their own cache lines (`FrozenWords`). | 2.7 | Testing filters fell to 23%. What is left is mostly cache misses, and waiting for flushes. |

The test is now `UsualQuotaTest`, with the same commands and limit, and has eight cores to itself. With the node's start and a second query it took 124 s on four cores.
On a machine that is 30% slower, the command would need about half of its limit.

## What was not done

- A damaged filter only lets a known fact fire again, which might be harmless. That was not proved for every rule, so filters are still verified.
- Charging a spilled fact what it would take in memory would stop the query three times as soon, and would fail queries that pass today.
