# Release 0.2 on separate machines

**Overtaken in part.** [The runs of release 0.3](release-0.3-on-machines.md) are newer for 200 machines.

**The questions.** One machine has neither the disk for these sizes, nor the costs of bytes and hops.

1. Does lineage over 500 million rows a machine survive the loss of one machine in six, and what does a row then cost?
2. How long does the main job take with a machine lost, beside `d8849938` on the same eight machines?
3. How fast do 30 GB of wide rows load from Parquet files on the nodes?
4. Do the promises hold when whole machines lose power or are cut off?
5. Once those are known: what do 30 billion rows take on 200 machines, where hops and broadcasts may dominate, and do 1,000 nodes still work?

## The method

The machines are virtual, with 2 cores, 8 GB and 24 GB of free disk. Nodes run with `--threads 2 --memory 6G` and TLS. The network passes through tunnels that use the same cores, processors differ by up to a factor of two,
and other tenants took 10 to 30% of their time. A machine is lost by stopping its process (`SIGSTOP`) until the query has ended. A load is timed until its last copy exists, and the query starts only then.

Every answer was compared with one that follows from how the data was made, with seed 4201:

| rows and digest | 1.2 billion rows | 30 billion rows |
| --- | --- | --- |
| lineage: `ancestor` | 4,157,829, `4dc0b419c40a0773` | 73,524,363, `815b9e0ea4f92eb1` |
| lineage: `origin` | 434,739, `749011a5c92f4226` | 10,824,654, `e5e3c653e5a6a856` |
| deep paths | 300,258,468, `fd757dd1055254e2` | 7,504,013,482, `123babb6ec44dda2` |
| deep components | 1,200,713,262, `f5b038bb87fb03d3` | 30,015,733,318, `13907d4e378860d5` |
| realistic paths | | 12,526,939,800, `61402ce4891f9a35` |

## Six machines, 3 billion rows

At `86b55407`, one run. The load was acknowledged after 269 s and had every copy after 311 s. It took 1,819 processor seconds, sent 54.7 GiB, and wrote 130.4 GiB for a table of 24.6.
Lineage, with a machine lost at 52 s, was exact after **249 s**, with `lost_seconds` of 54.3.

A row cost 520 ns of processor. At 150 million rows a machine, also with a loss but on other machines, it cost about 440, so the ratio is 1.2. [Without a loss](eight-machines-with-fewer-passes.md) it was 1.25.

## Eight machines: the first sitting

Both builds ran on the same machines, and every answer was exact.

| seconds | load | first run | the loss came at | `lost_seconds` |
| --- | --- | --- | --- | --- |
| `d8849938`: lineage | 44 | 321.9 | 140 | 15.8 |
| `d8849938`: deep paths | 76 | 221.1 | 60 | 4.6 |
| `d8849938`: deep components | the same | 820.4 | 250 | 47.7 |
| `fe77b6e4`: lineage | 105, 106 | 76.4, 83.9 | 12, 20 | 17.9, 22.4 |
| `fe77b6e4`: deep paths | 153, 149 | 54.2, 54.4 | 12, 24 | 15.1, 27.4 |
| `fe77b6e4`: deep components | the same | 212.6 | 45 | 49.4 |

A second run of components and a third of everything were started, but their results were lost with the machines, unread.

Trials at `7e90dd44` came first, while one machine had 30% of its time stolen. Their loads took 136, 178, 191 and 96 s. Lineage took 84.0 s with a loss, 45.9 without, and 14.7 as a repeat. Paths took 67.5 s with a loss.
One run of components was cut off, and one of lineage was never read.

## The promises

`bin/fault-run` ran for 24 minutes on eight separate machines, at `8652e486`, with seed 9701, 5 million rows and `--memory 2G`. It recorded 1,019 queries, 420 loads and 84,662 requests.
Its 36 faults were kills, pauses, jumps of clocks, full, damaged and emptied disks, a slow disk, a bad link, three partitions and four power cuts, two of them of every machine. Three faults of the network could not be injected, and six of disks were skipped.

Of 23 checkers, 22 found nothing: no answer was wrong or partial, and no data was lost. **`CrashesCostUnderAMinute` was broken five times,** all by two queries that make long symbols until they meet the limit on them.
They reported 72.7 and 63.3 lost seconds, and the checker counted up to 237. The cluster was overloaded: lineage over the 5 million rows took 107 to 137 s.
[The likely cause](../bugs/symbol-flood-after-a-fault.md) is fixed, and its entry names the tests.

## 200 machines

**The first attempt failed.** At `fe77b6e4` the load had not ended after eleven minutes, because [congestion looked like sick links](../bugs/congestion-looks-like-sick-links.md).

At `684b5c23`, on the same machines, 30 billion rows were acknowledged after 331 s and had every copy after 351 s. The load took 39,598 processor seconds, sent 1,289 GB and wrote 1,782 GB. No link was blamed in it, and one processor was, on a machine that kept falling silent.
Lineage was exact after 171.9 s: 126 s for the counts, and 32 s for the recursion, with 6,492 hops. It met two faults. One link was called sick at 9 s, and the planned loss came at 50 s. They reported **62.3** and 51.0 lost seconds.
The results of the three graph queries that followed were lost with the machines, unread.

**The second sitting** had other machines. The realistic graph ran at `ac4adfc2`, which is `008faac8` with [a trial of the detector](../decisions/sick-nodes.md#short-pauses), and the rest with the code of `b03a0723`. Every answer was exact.

| 30 billion rows | seconds (target) | processor seconds | GB sent | GB written | the loss came at | `lost_seconds` | hops |
| --- | --- | --- | --- | --- | --- | --- | --- |
| loading the universe | 309 | 32,246 | 1,250 | 1,754 | | | |
| lineage | **153.2** (100) | 19,930 | 535 | 327 | 50 | 54.7 | 8,600 |
| loading the forest | 391 | 25,255 | 1,569 | 1,941 | | | |
| deep paths | **120.8** (75) | 16,636 | 311 | 194 | 35 | 49.1; 4.4 for a sick node | 29,648 |
| deep components | **512.6** (180) | 60,959 | 2,557 | 2,505 | 120 | 37.0; 25.3 and 3.1 for a sick node | over 24,000 |
| loading the realistic graph | 451 | 39,960 | 1,597 | 2,679 | | | |
| its shortest paths | **258.6** | 38,721 | 1,087 | 309 | 70 | 11.4 | 51,139 |

**All three targets are missed,** though the published 297, 240 and 899 s are beaten 1.9, 2.0 and 1.8 times.

- Lineage spent 120 s on its counts, and sent 18 bytes a row against 4 on eight machines. Counts combine far less when a halo's particles lie on 200 machines.
- Components spent 209 s in the flood and 219 s indexing the graph of cells, which takes 15 to 26 s on eight machines. That stage wrote 1,188 GB, and is the first thing to look at.
- The realistic graph joined 44 billion tuples, about 1.5 for each edge, and used three quarters of all processor time. So we had guessed wrongly that hops would dominate it.
- [Loading without checkpoints](../decisions/undisturbed-loads.md) took 12% less time than in the first sitting, but wrote only 2% less. So checkpoints were not the cause of the extra writes, as we had reckoned. The two sittings' machines differ by more than that gain.

## Eight machines: the second sitting

A trial of `684b5c23` on other machines came first. The loads took 72 and 99 s. Lineage took 29.6 s, and 53.9 with a loss at 12 s. With a loss, paths took 37.1 s and components 136.0.
Its timeline led to [the cheaper loss](../decisions/cost-of-a-loss.md).

Then `d8849938` ran once, and the code of `b03a0723` three times, on the same eight machines. Every run is listed, and every answer was exact.

| seconds (target) | load | first run | the loss came at | `lost_seconds` | processor seconds | GB sent |
| --- | --- | --- | --- | --- | --- | --- |
| old lineage | 39 | 285.2 | 140 | 10.7 | | |
| old deep paths | 68 | 187.9 | 60 | 3.8 | | |
| old deep components | the same | 625.6 | 250 | 6.0 | | |
| lineage (30) | 77, 80, 80 | 38.3, 30.7, 28.3 | 12, 7, 17 | 14.2, 9.5, 4.9 | 291, 228, 205 | 5.7, 5.0, 4.4 |
| deep paths (30) | 100, 106, 110 | 38.4, 42.1, 40.2 | 12, 24, 18 | 15.1, 17.8, 21.1 | 305, 335, 318 | 5.3, 5.6, 5.6 |
| deep components (75) | the same | 153.3, 141.6, 110.5 | 45, 25, 62 | 49.3, 29.1, 12.6 | 1,038, 992, 837 | 43, 41, 29 |

The medians gain 9.3, 4.7 and 4.4 times, or 5.8 as a geometric mean, where 8 was asked. **All three miss their targets,** lineage narrowly. With the loads the gain is 2.4, which meets its target of 2.
Components gained nothing here from [fewer cache misses](../decisions/fewer-misses.md). A loss repeats the flood so far, and then starts checkpoints.

## Wide rows

At `684b5c23`, eight machines each read a Parquet file of 19 million rows and 25 columns with `load --on-each-node`. The table has 30.0 GB. It was acknowledged after 131 s, and had every copy after **149 s**.
That took 1,064 processor seconds, sent 87.7 GB and wrote 132.9. A node sends about 120 MB/s with both cores busy, so the network alone needs 91 s, and the load ran at 61% of that limit. The disks write over 2 GB/s.

## One machine, in turns

`d8849938` and `b03a0723` took turns three times on a quiet machine of 32 cores, as eight nodes of two threads and 1,500 MB, with TLS, seed 4403 and no loss. Semicolons separate the turns.
The first three workloads come from `bin/benchmark`, and were exact. The others were loaded from the same text files, and their digests agreed.

| seconds | old | new |
| --- | --- | --- |
| lineage, 100 million rows | 11.9, 8.3, 8.4; 10.7, 8.0, 7.6; 11.3, 8.5, 8.0 | 5.4, 3.5, 3.3; 5.6, 3.5, 3.6; 5.2, 3.3, 3.2 |
| deep paths | 6.4, 6.2, 6.0; 5.9, 5.9, 5.6; 6.3, 6.4, 6.7 | 2.4, 2.1, 2.0; 2.6, 2.1, 2.0; 2.3, 1.9, 1.9 |
| deep components | 22.9, 17.0, 16.3; 16.1, 16.0, 16.2; 16.9, 16.2, 16.8 | 5.5, 4.5, 4.6; 6.1, 4.9, 4.8; 5.6, 4.8, 4.6 |
| loading the universe on warm nodes | 2.0 to 2.3 | 3.0 to 3.7 |
| loading the forest | 2.9 to 4.4 | 4.4 to 5.0 |
| realistic lineage, 50 million rows | 7.9; 7.0; 7.9 | 4.4; 4.3; 4.3 |
| the same, repeated | 2.4; 2.2; 2.4 | 1.6; 1.6; 1.6 |
| realistic paths | 6.3; 6.4; 6.3 | 3.9; 3.8; 3.6 |
| realistic components | 6.1; 6.0; 6.1 | 3.5; 3.3; 3.4 |
| paths, 100 million power-law edges with a hub of 50 million | cut off; 5.3; 5.2 | 2.9; 3.0; 2.8 |
| the same, repeated | cut off; 3.2; cut off | 2.8; 2.7; 2.9 |
| its components, and their repeat | cut off | 5.9, 3.1; 5.9, 3.0; 6.3, 3.2 |

The realistic workloads gain 1.8, 1.7 and 1.8 times at this size, against targets of 6, 3 and 2.5. We allowed each turn only 200 s, which cut the old build off, so components of the power-law graph have no comparison.

## 10¹² rows, on paper

That is 5 billion rows of membership on each of 200 machines, or 33 times the run above. None of this was measured.

| | estimate | from |
| --- | --- | --- |
| disk on each machine | 132 GB, and 200 GB during one load | three copies of 8.8 bytes a row, and [a peak of 40](../decisions/faster-loads.md#peak-disk) |
| the load | about 3 hours | 309 s for 30 billion rows |
| lineage | about 85 minutes | 120 s of counting, at 1.25 times the cost of a row. That factor was measured only up to 500 million rows a machine |
| the catalogue, once loaded | under 2 MB for each 1,200 partitions | [100 bytes for each partition and segment](../decisions/segments.md). A partition must fit in memory, so machines of 8 GB need about 5,000 |
| the leader during the load | a million staged blocks: 100 MB of catalogue, and 20 minutes of its control thread | 100 bytes and 1.2 ms a block. So such data should be appended snapshot by snapshot, which also bounds what a fault costs a load |
| repair after a loss | 1 to 22 minutes | 132 GB at 100 MB/s, over 18 links or one |

## 1,000 nodes

The 200 machines ran five nodes each, with one thread and 1,200 MB. The data was `generate graph --seed 1 --rows 2000M --hub 50000000`. **Two attempts failed** in the load, because [health checks swamped the leader](../bugs/health-checks-swamp-the-leader.md).

The third had the code of `0c6f5561`. The cluster formed in about 40 s. Two machines then vanished during the load, unplanned, and seven links broke. The load was committed after 167 s.
On the remaining 990 nodes, shortest paths took **44.4 s** with one more host lost at 26 s, which cost 18.1 s. The answer had the 75,754,369 rows and the digest `b46a9f432daa77cd` of the single-machine program.
Release 0.1.0 took 60 s on other such machines. Components were not run.
