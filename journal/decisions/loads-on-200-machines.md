# What a load on 200 machines waited for

## The problem
[On 200 machines](../runs/200-machines-with-tasks.md) the forest's load took 217 s: 42 for staging, 117 for the pass, and 57 for the last copies. A second run, of `02188100`, took 37 and 179 s, and still lacked copies 40 s later.
The causes below come from that run's samples, from profiles of its leader and of one worker, and from models.

## The answer
A third run, of `fdbf7e5e`, took **170 s**: 21 for staging, 130 for the pass, and 20 for the last copies. It is a single run, on other machines, so it does not tell the remedies' gains apart.
The universe, with a machine lost, took **159 s**, where it had taken 145. Staging fell from 47 to 26 s, but the last 50 s went on one machine that ran at 4 to 20% of the others' speed.
That build lacked the direct writes, the factor of 1.6, the rule for owners that are behind, and the verdicts that stand. **Those had not run on more than one machine when this was written.**

## A leader without partitions
A spared coordinator owned one partition, so it fetched every broadcast table and made a part of every load. It now holds none, and the class that weighted the shares is gone. The rule is the same for one thread from 20 nodes on, so the simulator meets it.
The default number of partitions is a multiple of the workers that own some. Waves, pauses, snapshots, stand-ins and small queries already allowed for a node that owns nothing. The benchmark's and the fault run's tests of a healthy cluster did not, and would have waited for ever.

## Staging
We expected something that grew with the number of blocks. The leader did add up all blocks at each step, which took a quarter of its steps' time with 28,600 tiny blocks on one machine, and 12% of its control thread on 200.

But the slowdown followed the batches. They shrank from eight tasks to one as the load neared its end, and each request is two round trips to the leader, as is each probe. The machines wrote 145 MB/s during the large batches, and then 29 to 41 MB/s, which is about 430 requests a second.

| | before | after |
| --- | --- | --- |
| requests for 28,600 tasks, by counting | 10,400 | about 5,000 |
| tasks in the last batches | 1 | 4 |
| turns for a node of two threads | 4 | 3 |
| a batch's node is probed after | 0.4 s | twice the usual time, and 8 s at most |
| the leader's steps on one machine, processor seconds, in one run each | 4.5 | 2.6 |

On one machine the four nodes are the limit, so staging was no faster there. We did not overlap staging with the pass: during the large batches the machines were 2% idle.

## The tail
A slow machine must receive 18 parts whoever makes them. The slowest took them at 35 to 40 MB/s, and over a third of its time for that went on the disk's calls. It also stood still from the end of the pass to the commit, since a replica with a stand-in paused until then.

We tried the options in a fluid model of 197 machines at [recorded speeds](simulated-costs.md), with processors shared evenly among threads. It was a scratch program, and is not kept. Each figure is the mean of 18 stretches of speeds, in seconds from the start of the pass.
The first run's real figures were 81, 117 and 174, with 1.09 copies for each that was needed.

| | 90% made | acknowledged | last copy | copies |
| --- | --- | --- | --- | --- |
| as it was | 87 | 112 | 162 | 1.14 |
| no stand-ins at all | 89 | 127 | 127 | 1.02 |
| an excused replica goes on only when idle | 88 | 113 | 149 | 1.14 |
| it goes on behind the other copies | 89 | 121 | 134 | 1.14 |
| publishers are patient while any node makes parts | 88 | 115 | 158 | 1.07 |
| **both of the last two** | 89 | 120 | **127** | 1.07 |

So the last copy comes a fifth sooner, and **the acknowledgement 7% later.** Beside a query, a replica still pauses and then trickles.

The second run's machines were slower, so we raised the model's costs of receiving and writing. Its real figures were 121, 179 and over 219.

| | 90% made | acknowledged | last copy |
| --- | --- | --- | --- |
| as it was | 107 | 145 | 224 |
| with both changes | 109 | 157 | 180 |
| and a maker is slow at 1.6 times the usual, not 2.5 | 111 | 146 | 175 |
| or a node with a backlog of three parts takes no task | 110 | 147 | 179 |
| or writing costs half as much | 95 | 136 | 147 |

**Wrong guess:** that taking over a slow maker's tasks sooner would cut the tail. Dealing by the earliest finish, running attempts twice sooner, one place and not two, a lower priority for making, and a prior from the speed of staging each moved the last copy by 5 s or less.
We kept the factor of 1.6, for long tasks among more than eight nodes.

`bin/simulate full-size` now charges for a pass's rows. On 24 nodes, in one run each, its load went from 103 to 83 s with steady machines, and from 152 and 164 to 127 and 186 s with two noisy seeds. Its chunks stand for 6 MB, so slow nodes meet timeouts and fetch much twice, and other seeds took 219 and 304 s.
Its trace showed a task that waited for a slow owner's copy being dealt to that very owner. Such an owner now gets no task, which did not change those two seeds' times.

## The page cache
Writing into the cache took 12% of a worker's time, and each machine read 2.3 GB back. A large copy now gets its parity as it arrives (`StreamedDraft`). A cold one is written with `O_DIRECT`, and so is a backup's once the node's files outgrow half of the cache.

On one machine with ample memory, where a page costs little, the disk threads took 3.9 processor seconds for 60 million rows both before and after. **So the gain is expected, and not measured.** The cost is that a backup which takes over reads its parts from disk.
We first dropped such copies from the cache after ten seconds, in "Let copies for other owners leave a short page cache, and copy ranges less". That still paid for every page, and in the third run each machine still read 2.8 GB back.

## Sorting twice
Packing sorted rows into runs, and merging them again, took a fifth of that worker's time. Makers that starve leave their places, so a node holds up to four attempts, and each reserved eight bytes for every value. They now reserve what their narrow columns hold. Four attempts of 25.6 million edges then just fit in a node of 6 GB.

## Slow sources
In the pass's first ten seconds, 22 sources were called late. Each verdict was withdrawn before the client had acted, so 106 of about 3,000 blocks were made again, and all makers later starved on one source for ten seconds. A verdict now needs 3 s at first, and then stands for 12.

## Fewer bytes: counted, and not built
A row of the forest is two random ids, and takes 14.9 bytes to its maker and 15.7 as a copy. The maker is a holder already, so three transfers are the fewest.

| option | saves, at 7.5 ns a byte | why not |
| --- | --- | --- |
| ranges sorted and delta-coded | 1 byte, or 7 ns a row | A range has under 900 rows, and sorting it costs more. |
| copies without their lines' checksums | 2 bytes, or 15 ns | Both ends would repack and checksum every line, for about as much. |
| copies at their entropy of 12 bytes | 7 bytes, or 55 ns | Each holder would encode the file again, which takes about 50 ns a row. |

## Small loads, and the peak on disk
These are whole commands against four nodes of each build, all on three cores: the median of five runs in turns, and their range. The difference of 0.1 to 0.2 s [that was seen earlier](../runs/loads-on-64-machines.md) is within this spread, so we neither found nor disproved it.

| | `4719ff91` | now |
| --- | --- | --- |
| a file of 100 rows, s | 1.35 (1.31 to 1.77) | 1.32 (1.12 to 1.69) |
| of 20,000 | 2.57 (2.12 to 2.93) | 2.26 (2.16 to 2.80) |
| generating 100,000 | 2.33 (2.12 to 2.70) | 2.44 (2.08 to 2.67) |
| peak on all disks for 30 million edges, bytes a row, in one run | 67.1 | 67.1 |

A load whose partitions are sorted in slices has a higher peak, which was not measured.

## What stands in the way
- **The slowest machine's own copies.** They are 7 GB, and begin to exist only after 30 s. Only a placement that gives it less can shorten that further.
- A sick machine keeps its partitions during a load. In the third run one was called sick 40 s before the universe's last copy, and was relieved only by the next query.
- A few commits take 2 to 4 s, and no task is dealt meanwhile. In one profile a snapshot of the coordinators' state took about as long. We did not trace the others.
- The first six seconds of staging and of the pass go on handshakes and on compiling.
- A maker's sort waits for memory for 6% of a worker's time, as it gathers each bin from 775 pages.
