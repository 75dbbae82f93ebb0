# Collecting rows as runs

**Overtaken in part.** [Loads](loads-as-tasks.md) and [large stages without recursion](stages-as-tasks.md) now run as tasks, so only the other stages collect rows in this way.

## The problem
An index build, the clustering of a load and most rules without recursion do one thing: they scatter rows, and each partition collects its own.
At `d8849938` the collected rows stayed in memory, and spilled when that was full. A stage of over 20 seconds sent each row three times: in the exchange, in
the checkpoint, and in the sealed part's copy. A restore read the whole checkpoint back, so [a late crash cost over a minute](../bugs/crash-in-an-index-build.md).

**The roofline.** On the target machines a byte sent costs 11 ns of processor, four fifths of it outside our process. An edge has two random ids, and takes 15 to 18 bytes.
So a transfer costs about 170 ns a row, against 67 ns to sort and write it. A table needs one transfer for each copy, and nothing else matters as much.

## The options
| | transfers for two copies | a crash at age T costs | |
| --- | --- | --- | --- |
| as it was | 3 | T / 7 to restore, and as much again to copy | |
| the sender keeps a run of what it sent | 2 | a partition's bytes, which grow with T | not built |
| **the owner writes runs, and the backup gets and merges them** | 2 | 4 seconds of rows, and opening files | `1e2618f4` |

The sender's run looked best on paper. But the stage's input already is such a copy: a scan that sends only to the lost partitions is cheap beside the transfer, and needs no
extra file, no rule for rows that stay on their host, and no second protocol. Neither bounds the cost of a crash. Only a copy at the backup does, and a table that took
that long [needs the copy anyway](uncopied-tables.md).

## What is built
- An `Arrangement` sorts a full buffer on another thread, and writes it as a run. All buffers of a node share a quarter of its memory.
- A run is an ordinary part of the stage's open table. So storage copies, verifies and deletes it, and no new transfer had to be written.
- A checkpoint lists runs. It cuts a run short at most every four seconds. A trickle of rows is saved one by one, or a slow stage of an hour would make 900 runs in each partition.
- A stage that ends before its first checkpoint merges its buffer straight into the part. Otherwise the backup merges its own runs, and fetches the part only if the checksum differs.
- Every seal streams to a draft, in aligned pieces of 2 MiB. What a full disk refuses is held in memory, because the buffer is gone by then.
- Among 49 to 256 nodes, a frame of 8 KiB or more skips [its relay](routing.md). A packet costs 0.1 ms, which buys 9 KB. **That is arithmetic: it has not been run on so many machines.**

## What each gained
Bytes for each input row in `CostPerRowTest`, whose stages all count as long, from the arrangement alone:

| | network before | after | disk before | after |
| --- | --- | --- | --- | --- |
| lineage | 96.3 | 73.9 | 72.9 | 55.5 |
| deep components | 166.2 | 140.6 | 178.8 | 151.6 |
| realistic paths | 75.2 | 65.7 | 66.7 | 57.3 |

The crash of `CRASH_IN_AN_INDEX_BUILD` costs 7 s where it cost 38. A crash after 450 s costs 30 s where it cost 125.
The simulator charges nothing for sorting and merging, so it flatters both.

On four real processes with 700 MB each, a costly rule moved 24 million rows in 31.5 s. With a node killed at 22 s it took 32.6 s, and with one killed at 30 s it took 34.6.
The three digests were equal. Each figure is of one run.

**On 8 machines of 2 cores, loads of 1.2 billion rows did not gain overall.** These are single runs, and other changes lie between the builds.

| until every copy exists | `49617126` | `3d3c071e` |
| --- | --- | --- |
| universe: seconds, GiB sent, GiB written | 112, 42, 51 | 87, 32, 61 |
| deep forest: the same | 139, 53, 81 | 147, 49, 104 |

The old forest load had sent little more than three copies, so there was hardly a transfer to save. The new one writes runs on two hosts, and the backup's merge was a sixth of the samples in Java code.
A backup that kept its runs as its copy, and merged them only on taking over, would save that merge and one write.

## Wrong guesses
- `CRASH_LATE_IN_A_VERY_LONG_BUILD` passed at once, and showed nothing: without the checkpoint's work its build ended at 429 s, before the crash. It is unchanged.
  `CRASH_AT_THE_END_OF_A_VERY_LONG_BUILD` has a fifth more rows, and fails unless the build is still running.
- We expected to find much in copies between buffers. In a load and a query of 50 million edges with TLS, the network threads took 3.2 ns a byte and the disk threads 1.2.
  Copying and clearing buffers were under a fifth of the former. That is about 1% of what a row costs on the target machines, so the transport was left alone.

## What is left
- A backup deletes its runs only when the stage ends. [The owner does so at the seal.](faster-loads.md#peak-disk)
- A backup does not merge runs with symbols, so such rows are sent three times in a long stage. [That is the cheaper way.](faster-loads.md#other-targets)
- A rule that multiplies its rows gets a hash table and not an arrangement, and so do recursions. Those still spill by paging.
- A partition's part has at most 2^30 rows.
