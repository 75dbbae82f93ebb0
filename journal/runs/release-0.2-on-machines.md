# Release 0.2 on separate machines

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

## 200 machines

**The first attempt failed.** At `fe77b6e4` the load had not ended after eleven minutes, because [congestion looked like sick links](../bugs/congestion-looks-like-sick-links.md).

At `684b5c23`, on the same machines, 30 billion rows were acknowledged after 331 s and had every copy after 351 s. The load took 39,598 processor seconds, sent 1,289 GB and wrote 1,782 GB. No link was blamed in it, and one processor was, on a machine that kept falling silent.
Lineage was exact after 171.9 s: 126 s for the counts, and 32 s for the recursion, with 6,492 hops. It met two faults. One link was called sick at 9 s, and the planned loss came at 50 s. They reported **62.3** and 51.0 lost seconds.
The results of the three graph queries that followed were lost with the machines, unread.
