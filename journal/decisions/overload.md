# Overloaded machines

The [outside check](../runs/outside-checks.md#earlier-runs) broke promise 4 thirty-one times on 24 machines of one core,
and twice on machines of two. Nobody knew why. We ran its load and its kind of faults, one about every 14 seconds, on 24 such
machines, and looked at where each core went.

## The old build passed

On that day's hosts it finished 27 queries a minute where the failed run had finished 13, and broke nothing. So we had a busy
loop take 35 to 40% of every core. Then it finished 10 a minute, and broke the promise seven times in five minutes.

## What we found

Workers had a tenth of their core, and most machines were idle for a third of the time. **Every stage runs on every node, and
waits for the slowest.** That was nearly always the leader, or a process that had just been restarted, or one of a few slow hosts.

| cause | how we knew | what was done |
| --- | --- | --- |
| A one-core machine ran **two workers**, which spun when idle. The launcher told the JVM of two processors, and the node then counted them. | The node's first log line; spinning was 9% of its samples | One worker, and no spinning (`MemoryPlan`, `AgentThread`) |
| **The leader's worker** got 2 to 7% of its core, and credit held all others to that pace | A stage of 68 s kept the median worker busy for 1.6 | A coordinator with one worker among 20 nodes or more owns one partition and backs none (`Weights`) |
| **Waves** took the rest: 1,500 messages a second from the leader | Counts of frames by kind | 5 children instead of 16 give the same depth (`Tree`), and stages take turns when waves are slow (`Pacer`): about 200 a second. The roll is called less often as its limit grows |
| **Small packets.** A node sends each row as it has it, and its peers pay whether or not they have time | 15,000 TCP segments a second, the tunnel's included, which with the kernel took 40% of a core | While several stages run on more than 8 nodes, facts keep to 1,000 writes a second for each core (`PacketBudget`) |
| **The planner** was cold after each election, and gave way to every other thread | Queries with stages of one second waited 7 to 20 s between them. A first plan takes 500 ms of processor, and a later one 20 to 70 | It gives way to nothing, and a follower plans an exercise when it joins (`Planning`). The gaps fell to about a second or less |
| **One crash was three epochs**: the loss, the return and the handover. The last two waited for a cold process, and fell into the redo of the first | Each stopped every stage for 1 to 5 s, and one query was "recovering" for 54 s while it advanced steadily | Nodes that own nothing do not answer waves. Among more than 8 nodes, a returning worker waits up to 20 s, and handovers up to 60, while a stage is redoing; and a handover that gains less than 1.4 times is not hurried |
| **A worker was shared by rows**, so a stage with cheap rows had little time on the node that it was waiting for | One node's pending facts stood still for 20 s. We inferred the reason, and did not isolate it | It is shared by time, and a stage that is redoing gets four shares (`Worker`). Among more than 8 nodes heavy stages no longer rest for lookups |
| **Compiling** took 30 to 50% of a restarted process's first 40 seconds | Profiles | With one worker, code must be ten times as hot to be optimised. On four local nodes that saved 3 s of 9, with fewer queries done |

`range` also chose its type twice for each number, which was a third of a busy node's samples under this load. It now fills a vector at a
time. The check's longest query, which is mostly `range`, took as long as before.

## Runs

Each is one run, from a fresh cluster, with the same seeds; the timing differs. They are short, and the first minutes are the worst,
since every process is cold. Each row has the changes of those above it. Only `CrashesCostUnderAMinute` was read, and no run went on to its end.
Times are the worst, in seconds.

| | minutes | queries a minute | `lost_seconds` | crash to a new answer | seen recovering | over 60 |
| --- | --- | --- | --- | --- | --- | --- |
| **the machines as they were** | | | | | | |
| the old build, `088de1b` | 6 | 27 | 12 | 30 | 9 | 0 |
| one worker; 2,000 writes a second | 7 | 32 | 55 | 35 | **70** | **1** |
| token shares; less compiling | 5 | 40 | 19 | 25 | 29 | 0 |
| fewer waves and handovers; 1,000 writes; [cheaper epochs](recovery.md) | 5 | 47 | 34 | see below | 33 | 0 |
| speeds followed through faults; `range` | 4 | 44 | 25 | 21 | 24 | 0 |
| **with the busy loop** | | | | | | |
| the old build | 5 | 10 | 36, and 47 in a query still running | **88** | 51 | **7** |
| all the above; redoing goes first; no rests | 5 | 20 | 46 | 47 | 41 | 0 |
| shared by time; idle nodes out of waves; speeds as before | 4 | 20 | 20 | 50 | 18 | 0 |
| handovers wait; only facts held back; *usual compiling* | 3 | 13 | 22, and 56 in a query still running | 38 | 53 | 0 |
| the planner; less compiling again | 2 | 17 | 13 | 26 | 22 | 0 |
| returning nodes wait | 11 | 19 | 45 | 42 | 43 | 0 |
| the same, with a stricter count of `lost_seconds` | 6 | 19 | 34 | 36 | **62** | **1** |

In the fourth run the checker reported 63 s to a new answer. Our script had left a fault of the run before in the list, from before the
load began, and we did not check that record again without it. From the ninth run on, 200 other machines were at work nearby, and the hosts took a further
tenth or more of each core.

**So the load runs about twice as fast, and the promise still has no margin on the slowest machines.** The last run's breach was a
query seen recovering through six faults in a minute. Among them the leader was killed while another coordinator was still starting, so
there was no quorum for 17 s. Starting until voting takes 11 s or more with the busy loop.

The main job on four nodes is no slower. Run at the same time as the old build on a busy machine, with 30 million rows, it took 1.28, 1.09
and 1.02 s against 1.23, 1.13 and 1.00. Runs in turns (0.60, 1.00 and 1.05 against 0.42, 0.50 and 1.09) were spoilt by the machine's changing load.

Single runs this short cannot rank the smaller changes, and we did not take them out one by one.

## What failed, and what is left

- **Fewer packets would be enough.** They were the first thing that we saw. With only that and the second worker mended, the promise was broken where the old build had kept it.
- **Holding back waves and copies too** (`ccb6888a`) saved almost no packets: there were 136 urgent writes for 154 frames. Only facts wait now.
- **Following [speeds](placement.md#slow-machines) while other partitions are moving** (`0dd7f2c0`) did no better, and was taken out. A restarted node
  looks three to ten times too slow for its first minute, and each election forgets the estimates.
- **So one very slow machine still sets the pace during a run of faults.** One kept a query waiting for two minutes while the rest were idle. That is
  no loss to a crash, but it is the next thing to mend.
- **The budget slows deep recursions in a crowd.** A stage of 900 hops took 5 to 11 s at best with 2,000 writes a second, and 10 to 22 with 1,000.
  That is why a stage that runs alone has no budget.
- **The waits at first applied to every cluster.** On five nodes they [made a run of crashes worse](drills.md).
- **Token shares at first began at 16 nodes.** There they cost a lone query about 18%, and so they now begin at 20. They still cost it the three workers.
- **Token coordinators at first backed partitions, and so inherited them**, which cost a second epoch after a loss. `MembershipTest` caught it.

## Handovers without a checkpoint

The simulator then showed that a lone crash could cost a whole stage, on any machine. Neither case was new.

- **Just after a handover**, the backup was the old owner, whose only checkpoint dated from before it took over. A node that had been away for
  two minutes, and crashed again as it got its share back, cost 137 to 149 s. Now the follower that has a recent checkpoint stays the backup until
  the old owner has one too, and the same four seeds cost 2 to 9 s (drill `CRASH_AFTER_HANDOVER`).
- **A node that restarted before it was evicted** became its own partitions' backup. Backups were taken to have checkpoints without being asked, so it
  was handed them straight back with none. Every follower is now asked (`INSTANT_RESTART`).

Where an owner and its only follower would change places, no third node has a checkpoint. That handover now waits until no stage is more than ten
seconds old, so such a node can stay idle for as long as a long stage lasts. Enrolling a third node for the purpose was not built.
These were measured only in the simulator.
