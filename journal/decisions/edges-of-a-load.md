# The edges of a load

**Overtaken in part.** [Loads are now sorted by tasks](loads-as-tasks.md).

**Outcome.** The aim was to bring a large load back to the time of the old plain one, and it was missed: a load on the nodes is no faster.
Its bytes cannot be compressed, and no part of its profile is large. An upload now sends a third less and writes a quarter less, and a tiny `run` takes little over half as long.

All figures are from five cores of a machine that others kept up to six times oversubscribed. Counts of bytes and packets are reliable there, but times that differ by less than a tenth mean nothing.

## The problem
On 8 machines of 2 cores, 1.2 billion rows take 68 to 100 s until the last copy exists, which is longer than most queries on them. [Faster loads](faster-loads.md) had put the roofline of the forest at 70 s.

## Where the time goes
The third load of 40 million forest rows, on four nodes with TLS, sampled with the kernel's stacks.

| share of the nodes' processor time | % |
| --- | --- |
| the generator | 17 |
| control: heartbeats, waves, the log and the storage agent | 18 |
| the network's threads, with TLS | 13 |
| sorting, and encoding the table | 6, 7 |
| the optimising compiler, even now | 10 |
| writing the copies, and their parity | 10 |
| the scatter | 9 |
| staging the blocks | 5 |

Apart from the generator, no method had over 3.2%. The generator was left alone, since tuning it would only flatter the benchmark.

## The roofline
Three copies need 2.9 transfers of each row on eight machines, and a load makes just those. So the network's share, the largest on virtual machines, falls only if a row gets smaller.
We compressed real parts in the chunks in which they travel.

| data | bytes a row | LZ4 leaves | zstd 1 leaves |
| --- | --- | --- | --- |
| universe | 8.8 | 98% | 99% |
| realistic universe | 6.9 | 78% | 69% |
| realistic graph | 13.2 | 100% | 100% |
| power-law graph | 9.9 | 99% | 98% |

Ids are random, so only one of four gains, and zstd costs it 5 ns a byte to save 3.4 at 11 ns a byte. Not built.
Leaving out the lines' checksums on the way would save 6%, and cost a second encoding at each holder.

## What was built
| change | its gain |
| --- | --- |
| A large upload is `repeatable`, and the command reads a lost block again (`BlockUpload`) | 30 million rows on four nodes: 1.0 GiB sent for 1.4 to 1.6, and 1.4 GiB written for 1.9 |
| Plain Parquet pages share their buffers, and a block is allocated once | Too small to time here. By the profile, the allocations that went were about 5% of a narrow load and 8% of a wide one |
| Commands that move rows get huge pages, and a block is encoded in one buffer | The command's system time fell from 2.3 to 0.7 s for an upload, and from 1.6 to 0.9 s for a fetch. Its user time fell from 6.2 to 5.6 s for the upload. The two were not timed apart |
| A node inside `run` does not listen for other nodes, and the cache of classes covers small queries | A tiny `run` took 1.00 s for 1.82 (medians of five, in turns). The wait alone was 0.8 s |
| `load --on-each-node` reads files that only one node has | Nothing was to gain: such files could only be uploaded, a machine at a time |

An upload is repeatable only with eight splits for each relation, because a repeatable load clusters even tiny relations.
Its price is that a file which changes during the load, after it was read, now fails the load if a node is lost as well.

The wait in `run` was [the pause in which a new leader listens](../bugs/slow-objection.md) for nodes that know a later history. A node without sockets has none to hear from.

## What did not pay
- **Spacing waves by the time that a pass has left** changed no packet count in stages of three seconds: 236,100 for 236,800. We had guessed that waves cut most frames short.
- **Letting the waves of one pass, and of sealing, grow to 100 ms apart,** where they stop at 12, saved 6% of the packets: 90,200 and 92,900 for 95,300 and 99,400, with 100 million rows on three nodes.
  It passed 100 simulated seeds. But with it, components wrote 20.6 bytes a row in `CostPerRowTest` for 19.7, which we did not trace, and the drills were not run.
  It is the commit "Space the waves of a long pass, and of sealing, further apart", and the next one takes it back.
- **The node's heap.** Relative to the generator's samples, the rest of a load cost 4.24. With huge pages it cost 4.34, with a young generation of 48 MB 4.41, and with huge pages and a fixed heap 4.19.
- **Recorded profiles on the nodes** gave a first load 9.1 and 7.7 s, against 9.2 and 8.7. They stay off.
- **Switching off picocli's optional converters** left a command's start at 0.53 s.

## Beside DuckDB
One node of four threads reads the files itself, and DuckDB writes a database file. These are from before the changes, since the machine was later too busy to compare anything.
Ours are the second and third loads on a node, and leave out about a second for the command.

| seconds | Accrete | DuckDB | DuckDB, sorting by the first column |
| --- | --- | --- | --- |
| text, 30 million rows of 3 columns | 4.3, 3.9 | 5.3, 4.4, 4.5 | 5.6, 5.6, 5.4 |
| Parquet, the same | 3.6, 3.6 | 1.5, 1.6, 1.6 | 4.9, 3.8, 3.6 |
| Parquet, 3 million rows of 25 columns | 3.3, 2.9 | 2.0, 2.0, 2.0 | 2.1, 1.7, 1.8 |
| fetching the 30 million rows as Parquet, with the command | 5.6 | 2.2 | |

So text is within 1.5 times, and Parquet in and out is not. A third of a fetch's time in the command is zstd itself, and a fifth is the compiler.

## What is left
- A command's start is 0.5 s on the busy machine. Of that, 0.16 s goes on loading all 13,000 cached classes, most of which only a node uses, and 0.15 s on picocli. A second cache for clients would lengthen every first build.
- A machine that is half as fast still sorts its full share of partitions. Only the reading goes to whoever is free.
- Beyond memory, a row is sorted into a run and then merged, which took 23% of the processor time where sealing the forest from memory took 13%. Staged blocks that are grouped by hash would let each partition be fetched and sorted in turn, with no runs. That needs an operator with a recovery of its own.
