# Two drills missed promise 4 by a second

Both passed at `f2be06c2`, before the data path was rebuilt, and failed on one seed each at `4c4e0964`. There were three causes. None is in the new data path, which changed the schedules.

## Every epoch tried vectors of slow facts again

**How it showed.** In seed 2 of `CRASH_AFTER_HANDOVER` a node is away for two minutes, gets partitions back, and dies again at once. The query was 78.8 s late, where 78 are allowed.

**A wrong guess.** We blamed the last two partitions, which moved 68 and 75 s after the rest. Those moves changed only backups, and began no epoch.

**Cause.** The absence costs 40 s. But each rewind also took 7 to 10 s to redo, with generations of 1 s. A worker forgot in each epoch that
[its facts must fire one at a time](node-away-for-minutes.md), so it took a vector and gave it up after 4 s. That happened five times in this seed, and never in its twin without faults.

**Fix.** The count now lasts as long as the worker's part in the stage (`VectorBackoff`). A worker that is new to the stage can still give up one vector.

| seeds 1 to 24, in seconds | the dearest recovery: mean, worst | the query: mean, worst | seeds that fail |
| --- | --- | --- | --- |
| before | 23.9, 33 (without seed 2) | 325, 347 | 1 |
| after | 13.8, 17 | 317, 341 | 0 |

## Two wrong clocks invented an outage

**How it showed.** In seed 16 of `ALL_KILLED_AND_BACK_ONE_BY_ONE` a query reported 61.0 s lost, 54 s after the fault.

**Cause.** Three wall clocks put an outage of 5 s at 1,372, 2,337 and 2,356 s. The last two were within half a minute of each other, so the leader [skipped the most that it may](invented-outage.md), 30 s.

**Fix.** Any part of an outage of over 30 s now needs what the rest already did: most clocks must agree within 2 s. With that fix, and without the next, the seed reports 29 s.
The price is that a real long outage among clocks that are 2 to 30 s apart is now left out whole, where 30 s of it were counted.

## A stage that had begun again was treated as old

**How it showed.** That fix did nothing for the other seeds, of which 13 in 48 reported over 40 s.

**Cause.** These stages are killed before their first checkpoints, and go back to their start. By then the outage has made them older than ten seconds, so handovers waited for
checkpoints to protect work that did not exist. The handover came when those were ready, and undid generations of 10 s.

**Fix.** For handovers, a stage's age counts from the last rewind in which no partition kept anything (`StageAges`).

| tried, on seeds 25 to 48, in seconds | reported loss: mean, worst | the slowest query: mean, worst |
| --- | --- | --- |
| as it was | 35.5, 55 | 74.9, 96 |
| **age counts from the restart** | 25.4, 41 | 67.9, 83 |
| three others together: an epoch is priced at no more than has run since the last; a partial handover waits for nodes that have not reported; it does not shorten the horizon of the rest | 35.5, 55 | 74.9, 96 |
| all four | 25.4, 41 | 67.8, 82 |

The three others were suggested by the trace of seed 16, and were not kept. With all three fixes, the worst of 48 seeds reports 47 s, and so does that of `ALL_KILLED_WITH_RIGHT_CLOCKS`, which used to be an expected failure.

**Test.** The three drills, unchanged. `UNEVEN_FACTS_THROUGH_EPOCHS` joins each edge 1.10 to 1.12 times, and 1.17 to 1.24 without the first fix.
`OutageTest.clocksThatOnlyRoughlyAgreeInventNoOutage` and `RebalancingTest.aStageThatHasJustBegunAgainWaitsForNoCheckpoints` test the others.
