# Spilling as runs, and what still pages

**The target was missed.** With a sixteenth of its state in memory, a query was to take at most twice as long. The pager and the checkpoint streams also stay.

## The problem
At `4c4e0964` only collected rows became runs. Every other store was a hash table in [checksummed, mapped memory](../bugs/damaged-spills.md).
`accrete run -j 2` took these seconds, once each, on four crowded cores. Such runs vary twofold.

| | `--memory 4G` | `--memory 512M` |
| --- | --- | --- |
| shortest paths, 20 million edges | 4.2 | 16.7 |
| components | 28.4 | 50.4 |
| `height` | 26.6 | 96.9 |
| lineage, 30 million rows | 5.2 | 9.4 |

**The roofline.** A fact that leaves memory must be written once, which is about 60 ns in a run. A fact in a paged store makes a dozen accesses.
A throwaway driver timed those in a spilled array of 192 MiB, in batches of 1,024:

| nanoseconds | prefetch | first read | later read | write |
| --- | --- | --- | --- | --- |
| in memory | 11 | 1 | 1 | 1.5 |
| checksums of 256 bytes, as it was | 23 | 564 | 200 | 20 |
| **checksums of 64 bytes** (`925ef5d4`) | 58 | 63 | 47 | 29 |
| and a cache of verified words, which was not committed | 58 | 73 | 21 | 35 |

The last two rows hashed each word with one multiplication. Two flipped top bits then cancelled, so the code now uses two, which was not timed.

## What is built
**Sets and best values that no rule probes flush runs** (`SpillingStore`, `fae13193`), unless they lie beside an index.
- An arriving row is tested against a Bloom filter of each run, which takes a byte for each fact. Eight runs of one level are merged. Spilled filters [became cheaper later](../bugs/a-test-at-its-time-limit.md).
- A store that does not fire has neither filters nor merges, until a sample shows that most of its rows are repeats.
- A run has each fact's stamp. A rewind voids the later stamps, and a scan hands those facts back. So no saved position refers to a row that compaction moves.
- Pending facts are flushed with a void stamp, and come back in about eight passes, best first.
- A checkpoint lists the runs, and a restore opens them.

**State beside an index still pages, behind a write-back cache** (`SlotCache`). It takes 8 bytes a key and its index about 15, so the index outgrows the page cache first.
Runs for it were estimated at 160 ns a fact, about what the cache costs, and were not built. Facts are *cold*, and spill before queues and sorts do.

**A full checkpoint of spilled slots is a list of runs** (`SlotImage`, `163ada36`). That [shortened recoveries](../bugs/crashes-with-spilled-state.md).

## What each gained
One node of two threads had `--memory 416M`, which leaves the engine 32 MiB. The page cache held every file. Each figure is the processor seconds of one run, on a crowded machine.
All digests agreed with those of ample memory.

| | ample memory | 64-byte checksums | and cold facts, cached words | `SlotCache` in place of cached words |
| --- | --- | --- | --- | --- |
| shortest paths, 40 million edges, repeated | 5 | 13 | 18 | 9 |
| `height`, 20 million edges, first run | 14 | 48 | 58 | 41 |
| components, 40 million edges | 36 | 84 | 111 | 137 |

The flood lost because its buffers of offers took 27 MiB, so that the cache itself spilled. They are now a quarter as large when the slots have spilled.

A transitive closure of 5.9 million citations took 28 with ample memory, and 135 with runs. Its filters had spilled too, and they now get memory sooner. It was not timed with paging.

Neither was timed again. On three real nodes of 448M, least hop counts over a million citations lost 2.1 s to a kill among flushes, and gave the digest of `4c4e0964` with ample memory.

## Wrong guesses
- We meant to flush only facts that had fired. In a closure most facts are pending, so nothing was flushed.
- Three mistakes lost firings, and each is now a planted flaw. New facts took the places of some that only restored partitions needed. An image's pending facts were never queued.
  A fact that improved during its own firing, and then met a flush, was stamped as fired.
- A run that rotted at its owner counted as refused by the backup, and firing stood still for three minutes. The owner now gives up its partitions.

## What is left
- **The streams stay as a log of changes.** A partition checkpoints up to ten times a second, and a run costs a file and a mapping on two hosts, and an fsync. That is arithmetic, and was not measured.
- **The pager stays** for slots, probed stores, recursive counts, union-find, symbols, backlogs, the runs of `ExternalSort`, and pending facts that fire by age.
- Nothing was run with a page cache smaller than the state. Slots are still written at random then, so partitions still take turns.
- The firings that the coarser order of flushed facts wastes were not counted.
