# With racks, a drain can wait for a long stage to end

**Fixed.** It broke P55, and lost nothing. [Another entry](drain-waits-for-a-cold-replica.md) has the cause, the fix and the drill.

**How it showed.** In [an outside check](../runs/check-of-the-safe-defaults.md), a seventh host joined six in three racks, and another was drained. After 21 s the drained node owned nothing, but still held two partitions,
and the status said that two were moving. That stayed so for 130 s, with no fault, until the check gave up. One stage ran throughout: a recursion that derives one fact at a time.

**Reproduction.** Start six nodes with `--hosts-per-rack 2`, generate a small graph, and submit `n(0). n(i + 1) :- n(i), i < 100000000.` After ten seconds add a node. Then drain two of the first six in turn.

| build | racks | first drain | second drain |
| --- | --- | --- | --- |
| `d8849938` | none | 5 s | 8 s |
| `2aee4f1f` | none | 14 s | 11 s |
| `2aee4f1f` | of two hosts | not ended after 100 s | |
| `2aee4f1f` | of two hosts | 3 s | not ended after 80 s, and ended 1 s after the query was cancelled |

Each row is one run, so these do not show that a cluster without racks is safe from it.

**The first guess.** The wait outlasts the minute after which `HandoverPolicy` pays any price, so `HandoverScheduler.isReady` is probably false for the last moves as long as the stage runs.

**After the fix,** two runs with racks on `30676107` took 2 and 11 s, and 16 and 11 s.
