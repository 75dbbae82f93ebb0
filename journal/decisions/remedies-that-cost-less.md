# Remedies that cost less than the trouble

On 200 machines, a load that lost none of them had 49 epochs. Six nodes were evicted and were back within 3 s, and 14 were called sick. Each remedy stopped all 200, and cost more than the trouble had.
This entry has the five changes that needed no new protocol.

## What each gains

We played noise in the simulator, on 16 slow nodes of `DrillSettings.slow`. One or two nodes at a time ran 2 to 7 times slower, for 5 to 20 s. About every 15 s, one was paused for 2 to 4 s.
The figures are means of eight seeds, and every answer was exact. Without noise, shortest paths took 62 s and components 48 s. Each row adds to the one before, and the last was run on a later build.

| | paths: s (worst) | epochs | components: s (worst) | epochs | MB of link tests, in each |
| --- | --- | --- | --- | --- | --- |
| before | 149 (174) | 31.5 | 244 (481) | 46.9 | 770; 1,122 |
| a silent node is waited for | 104 (149) | 6.1 | 115 (183) | 6.9 | 718; 729 |
| a slow node keeps its work for as long, from its verdict | 94 (122) | 3.8 | 103 (121) | 4.4 | 606; 590 |
| link tests, lanes and further backups | 96 (120) | 4.6 | 100 (122) | 5.6 | 269; 247 |
| **as built:** the slow node's wait counts from its first failed test | 101 (119) | 6.6 | 106 (150) | 6.3 | 284; 278 |

The three changes of the fourth row gain no time here, and cannot: this network has no limit on its bytes, no link breaks, and no backup is slow. Their own measures are below. **None of the five has been timed on real processes.**
Noise still costs 1.6 to 2.2 times, where 1.35 is the aim. Every pause still stops the whole recursion, and a node at a third of the speed still sets its pace.

## Waiting for a silent node

An eviction costs three epochs: the loss, the return and the handover. Nobody knows when a silence will end, so this is ski rental, and we wait as long as the takeover would cost (`TakeoverEstimate`).
The estimate is two epochs, at the price that `HandoverPolicy` already keeps: 6 s, or more where generations are long. It is at most 10 s, and at most what the query had taken, so young queries and idle clusters evict as before.

- **The price** is paid when the node really is gone. With one destroyed after 40 s, paths took 77 s in place of 72. That comes out of the 30 s that `CheckpointPolicy` leaves for noticing a loss.
- **A node's recent silences count,** or one that pauses for 5 s in every 6 would be waited for each time.
- **The status calls it sick, and not down.** Operators and scripts take "down, and no copy is missing" to mean that the cluster has recovered.
- **A wrong turn.** A new leader was meant to wait for nobody, and we tested for that by whether it had any progress of the stage. It has some at once. In `HOST_LOST_IN_COMPONENTS`, the old leader's host was then waited for, restarted meanwhile, and
  cost 66 s by the query's report, against 54. Now no silence that began with the election is waited for. That drill shows how little slack a flood has.

Disputes between two nodes that both answer the leader are settled as before.

## A slow node keeps its work

It is named as promptly as before, and relieved once its tests have failed for as long as the takeover would cost. At first that held for every resource. `SLOW_LINK` then took 65.6 s where 61.8 are allowed, since a slow link is named later.
Only processors were seen to recover by themselves, so only they wait now.
The wait first began at the verdict, and gained a tenth. But `MANY_SICK_NODES` then missed its five seconds on seed 41, and no longer caught a planted flaw. So the 3 s of tests before the verdict count too.
**What is left of the gain is within the spread of the seeds:** 2.3 nodes are relieved in a query, where 3.1 to 3.4 were. It should be more where an epoch costs 10 s, which we have not measured.
A node that is well again gets its work back as before: `HandoverPolicy` already weighs that.

## Link tests

A backlog at one node made suspects of all who waited for it, and each was tested against that node, with 8 MiB each way. Now one at a time is (`LinkPartners`), and a test sends 3.75 MiB.
In `FailSlowDetectorTest`, 60 of 200 nodes wait for one, which is the partner of about nine tests in 30 s.

- We meant to have no tests during a recovery. But a slow link can hold a recovery up for good, so the likeliest one is still tested, against a bystander.
- We did not go down to 2 MiB. By arithmetic, a busy node's healthy link would then measure its delay, and a link of 100 Mbit/s would no longer be four times slower.
- Tests of processors are unchanged. Each spins for half a second on a node that is already slow, and we have not measured what that costs.

## Links that carry no facts

Any lane's break began an epoch, although waves, control, parts and checkpoints all mend their own gaps. Now only the lane of facts does, in the simulator too. Facts outlast dials that time out, for up to 15 s.
The urgent link to a peer stays open while a link for data does. `TcpTransportTest` counts two dials for a stranger that is sent data and probed, where each probe used to add one. Connecting and closing had taken 6% of a node's time on 200 machines.

## Further backups

A node that is to take a partition over first joins its checkpoints, and firing paused once a checkpoint was 10 s late. Simply not pausing would be wrong: all backups share one stream, so the main backup's checkpoint would age too, and break promise 4.
So a further backup is *left behind* once it alone has held a checkpoint up for 5 s, and for half of its time (`FurtherBackups`). Its runs go on arriving, and it joins a later stream. Copies to a dropped backup end with the two runs that are in flight.
In `SLOW_FURTHER_BACKUP`, a checkpoint waits 5 s in place of 30.

- **A wrong turn.** The owner first told the backup that it was left behind. That message queued behind the very chunks that were late, so the backup reported a checkpoint of 30 s before as recent, and was handed the partition. Now the owner tells the leader.
- **What is left.** A joining backup still costs the main one a whole checkpoint, and firing pauses if that takes over 10 s. One that stays less than half as fast as the main backup, and needs over 5 s more, gets no work until the stage ends.
  The main backup could forward its stream from its own disk, which would mend both. That was not built.

## Not done

A new owner still opens all of its input at once, and a rewind still scans every slot. On 200 machines the scan took one processor-second of an epoch's ten.
