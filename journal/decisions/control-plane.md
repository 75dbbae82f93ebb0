# One leader decides, and the log only orders

The coordinators hold members, placement, tables and queries. Every worker needs part of that at once
after each change, and a lookup crosses it twice for each stage.

## Commands or edits

The usual design replicates commands ("seal stage 7") and validates each in the state machine. Here
the leader decides against a working copy, and the log carries only the entries to put and remove
(`state/Change`). A change applies to the one version that it was decided on (`state/CommittedState`), so a
repeated entry or a deposed leader's does nothing. Commands were not built for comparison. Edits were
chosen because:

- the planner, which is slow and changes between releases, never runs inside the state machine;
- a seal, the next stage and the reply to a client can share one commit, since the leader need not
  wait for one decision to commit before making the next;
- workers apply the same edits, less the kinds that they do not need (statistics, programs);
- a reign that fails is thrown away whole. There is no code for stepping down.

Every reply waits until the state that it was read from is committed and confirmed by a quorum
(`leader/OpenRequests`).

## What a lookup costs

A two-stage lookup in an index of 30 million edges, submitted and awaited over HTTP, on four processes.
The machine was shared, with a load average of 37 to 87 on 32 cores, so these are upper bounds.

| | lookups | median of each 200 | over 0.7 s |
| --- | --- | --- | --- |
| one round with the quorum at a time | 2,600 | 23 to 72 ms | at least 5 |
| a commit may overtake a read (kept) | 2,000 | 27 to 46 ms | 0 |

The slow ones took 0.79 to 0.84 s; the one that was traced had run for 28 ms. That is one heartbeat of
the consensus library, so its linearizable read seems to wait for the next heartbeat now and then; we did
not confirm this in the library. Worse than the slow lookup, an eviction would have waited behind it.
Now a read that is 20 ms old, or has an edit behind it, is overtaken by a commit.

## What the simulator found

- **Time.** Queries were first timed by the leader's wall clock. With clocks an hour apart, a new leader
  reported an hour lost, and expired the receipts that make a repeated submission count once, so one ran
  twice. The cluster now has its own clock, carried on from the last commit by monotonic clocks. The
  price: of an outage in which the new leader was itself down, at most 30 s is counted in `seconds`.
- **Open loads.** Their blocks were not copied again after a loss, so after a second loss the commit
  waited for ever. Telling every node of every block would cost a broadcast each, so the blocks so far
  are listed only when an audit begins. A load that has lost both copies of a block now fails.
- **Reading a deleted snapshot** answered "try again" for ever. It now says that the rows are gone.

A unit test found that a freed place went to whichever waiting query was looked at next, and not to the
analyst with the fewest running.

## Known limits

- What a lost node did since its usage was last gathered, a few tenths of a second, drops out of
  `tuples_joined` and `bytes_sent`. The rest is kept, also for a leader, whose waves carry its own figures down.
- Each update costs every node time in proportion to the number of tables, which is why surplus results
  of cheap queries are deleted (`data/Sweeper`).
