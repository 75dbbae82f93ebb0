# A late step of Ratis lost a committed entry

**Found by** reading Ratis's fixes after 3.3.0. The first was shown on the consensus classes in one process, by delaying one task for 1.7 s. None was seen on whole nodes.

**Cause.** Raft checks a term and acts on it in one step. Ratis checks, lets go of its lock, and acts later, often on another thread. An election can come between.

| what was late | what followed | fix |
| --- | --- | --- |
| A follower's append, until it had voted in a later term (RATIS-2644). | It acknowledged the entry. The old leader committed it, and the new one erased it. | The term is checked again before the answer. |
| The same, while a vote had compared the logs and not yet raised the term. | The same. | That check takes the vote's lock. |
| An append that replaces entries, until a heartbeat of the next leader. | The heartbeat matched the late entries, and committed the ones that they were to replace. | A heartbeat commits nothing during a write. |
| An append, until this follower had become the leader. | The late entry could replace the leader's own first entry. | No votes are asked for during a write. |
| An election that was won, until the next candidacy. | It took the lead in a term that another had won. | The votes are counted again as the term begins. If they are too few, the log is opened anew. |
| An election that was called off, until the next was won (RATIS-2761). | It raised the term, and the leader wrote entries in a term that it had not won. | A leader with such a term steps down before it writes. |

`AppendGuard` has the first four fixes, and `ElectionGuard` the others.

## Options

- **A newer Ratis.** 3.3.1 is the latest release, and has none of these fixes. Its five other changes to the server are for streams, notified snapshots, bootstrapping and closing sooner, so we stay on 3.3.0.
- **Ratis's own fix,** which compares the term again with no lock. We tried it alone: it mends the first row, and the tests of the other five still fail.
- **Appending under Ratis's lock,** with `append-entries.compose.enabled` off. That would make the step atomic, and replace the first four fixes. But Ratis waits inside that call for threads that need the lock, so a request would have to
  be split in two, and a full write queue would block heartbeats. It was weighed, and not built.

**Cost.** Each answer takes one more uncontended lock. A follower whose write is under way when the leader dies stands for election only after that write.

## The other fixes of Ratis

We read the titles of all that had changed the server by the end of 2026, and the code of those that could touch us.

| fix | why we do without it |
| --- | --- |
| 2906: after a truncation, writes complete before their sync. | The last write of a request syncs before it completes, and we take one request at a time. |
| 2902: installing a snapshot drops queued writes. | A snapshot waits for the request that is being written. |
| 2645: a term or vote that could not be stored stays in memory. | A coordinator that restarts is assumed to have forgotten both. |
| 2646, 2845: a deposed leader steps down late, and keeps its lease. | We use no leases, and `TermCheck` confirms each read. |
| 2872, 2880: a read passes an entry that is still being applied. | We apply each entry before returning. |
| 2647: a failed asynchronous sync counts as done. | We sync on the writer's thread. |
| 2717: an entry of nearly the largest size cannot be read. | Ours have at most a quarter of it. |
| 2821, 2843: races of the gRPC sender, and a cache of followers. | One thread sends to each follower, and the cache is never hit while the leader is a member. |
| 2719, 2731: closing can hang, if it meets a cache eviction or a failed reload. | **Not guarded, and never seen.** That coordinator would need a restart. No entry is lost. |

## Tests

`LateStepsTest` plays each row on one real server. All six fail on `4719ff91`.

`DelayedStepsTest` holds each of 49 steps of real coordinators, in groups of three and five, while the leader changes once or twice. It checks that no acknowledged entry is lost, that histories never part, that no term has two leaders, and that
no read is stale. It takes 46 s on three cores. With the fixes it passed for seeds 1 to 13, most of them three at once on those cores. On `4719ff91` it failed for each of seeds 1 to 4, with histories that part after a held append.

**A wrong guess.** Its first version drew one schedule for each step, and held whichever append came first. It passed on `4719ff91` for two seeds of three. The held append could be the entry with which Ratis follows each commit,
and most schedules let the old leader hear of the election too soon. Each step now gets the plain schedule as well as a drawn one, from a quiet log.

The threads are real, so a seed fixes the schedule and not every interleaving. No step is held across a change of coordinators, or across a restart.
