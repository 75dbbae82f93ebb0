# A small answer is one file

**Overtaken in part.** Most lookups now run as [small queries](small-queries.md), with no stages.

A lookup that walks a tree of 1,000 haloes took 30 ms on an idle cluster, and over 200 ms for the slowest 1% at the peak.
[Making heavy queries rest](scheduling.md#lookups-beside-heavy-queries) had done what it could: six analysts alone were
nearly as slow. So we went after the lookup's own cost.

All figures are from four nodes of two threads that shared a virtual machine of eight cores with their clients, on 20 million
haloes, one run each. Runs of one build differ by a fifth. [The record of runs](../runs/sharing-runs.md#lookups) has the repeated ones.

## Where the time went

The answer was hashed over 24 partitions, so its 16 KB became 48 files, each synced along with its folder. A profile put a fifth
of all processor time there, much of it in creating files. That understates it, since the waiting does not show: with the nodes'
folders in memory, a walk took half as long.

| milliseconds | read: idle median | 99th at the peak | walk: idle median | 99th at the peak |
| --- | --- | --- | --- | --- |
| a part for each partition | 10 | 66 | 30 | 223 |
| the same, in memory | 6 | 46 | 16 | 117 |
| **gathered**, on disk (kept) | 7 | 42 | 16 | 120 |

The first two rows had two of the flags below switched on. A read's answer was one file all along. It had been queueing behind the walks' files.

## Gathering

When a wave finds everything quiet, and the stage's answers have at most 2,048 rows, the next wave brings the rows along.
If that wave confirms the fixpoint then they are final, and the leader publishes them as one part (`Gatherer`). That also saves the
waves that announce a seal, ask after it and collect it. The partitions never learn that they have finished, so a fault needs no
new case. If publishing fails, the stage seals as any other does.

The table is then not placed by its route, so this is only for outputs that no later stratum reads. Symbols are left out, because
a few rows of them may be any size.

These lost on argument, and were not built:

- *Run a small query on one partition.* No plan tells a lookup from a recursion that reaches everything, so every large one would
  start twice, and each hop of a walk would go there and back.
- *Keep small answers in the coordinators' log.* Fetching, saving and repair would each need a second path.
- *Pack small parts into shared files.* It would serve every small table, but a part is checked, mapped and deleted as a file.

## What did not help

These were flags on two machines, and were never committed. None lowered the slowest 1% by more than the runs differ.

- Answering the wave that starts a seal only when the seal is done, instead of being asked again.
- Not spinning before a thread sleeps, spinning only in workers, or yielding while spinning. Spinning is a fifth of the
  processor time that is left, but the cores were a quarter idle.
- Spacing a young stage's waves up to four times further apart.
- Steps of heavy stages a quarter as long again, or rests two and three times as long. Longer rests lowered a walk's median at
  the peak a little, and made heavy queries take up to two thirds longer.

## The ratio stayed

We expected a cheaper lookup to bring the peak within five times the idle time. It halved both. A walk is a hundred hops, each
through three threads on two nodes. A read and a walk together now take about 60 ms of processor time, where they took 105, and 23 ms
when idle. So one analyst who never pauses keeps over two cores busy, and six of them queue on eight.
