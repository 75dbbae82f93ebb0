# The time that the tests take

`bin/test` took 2,598 s on 32 cores at `4719ff91`, and one run that hung said nothing about where. The aim was 20 minutes, with no test, seed or limit
removed or eased. All figures below are single runs on six cores of a busy 32-core machine, unless they say otherwise.

**Outcome.** On 32 cores, the whole CI took 1,653 s for `02188100`, and 1,174 s for `517bf4b4`, which has 5,227 tests. Each is a single run, and only the second meets the aim.
The second machine may have been faster, so we do not know how much of the difference is ours.

## Where the time went

Maven ran the modules in turn, and five classes at a time in no useful order. `CyclicDefinitionsTest` ran alone for the last seven minutes. `FaultRunTest` then ran alone too.

| tests | processor seconds | how that is known |
| --- | --- | --- |
| `DrillsTest`, `SimulationTest`, `PlantedFlawsTest` | 12,500 | scaled from samples |
| the other simulations, and comparisons with the reference evaluator | 4,500 | mostly measured |
| end-to-end and Python tests | 10,000 to 15,000 | a third measured |
| the tests of all other modules | 1,700 | measured |

I concluded that the suite needs 15 to 19 minutes of 32 busy cores, which was wrong. Whole runs of `4890e88f` took 27 to 30 minutes, and 44,000 to 46,000 processor seconds.
That is 23 minutes of 32 busy cores, so **no schedule could meet the aim there**. [What those runs showed](#what-whole-runs-showed) is below.

## The schedule

| option | verdict |
| --- | --- |
| More Surefire forks, ordered by run time | Not tried. Modules would still wait for each other, forks have one priority, and Python is outside it. |
| One queue of processes, in `bin/lib/testing` | Chosen. It uses JUnit's launcher and pytest, and Maven only builds. |
| Splitting a class by a hash of its tests' names | Not tried. Jobs claim each test by creating a file instead, which balances them, and lets a new job go on after a hang or a crash. |

Simulations never look at a clock, so they run at the lowest priorities and fill what tests with timeouts leave. The three largest get many threads and `SCHED_IDLE`, so that
the work left at the end is the work that divides best. `FaultRunTest` gets 16 cores while they finish on the others.

The first version let tests with timeouts fill every core. `DailyLoopTest` then failed, because a query was still queued when its limit of two seconds passed. They are now held to
three quarters of the cores, by their recorded use, and start a second apart. A fluid model of this schedule on 32 cores, with high guesses for the unmeasured tests,
ends after 1,217 s with no core idle, and the quick tier after 202 s. Installing and building come before that. The guesses were too low.

A starved simulation is not a hung one. The runner's clock for a silent job therefore advances only by the share of processor time that its runnable threads received.
For the same reason, a flawed build now counts as never ending only after it has also used a minute of processor time.

## Less work

| change | gain |
| --- | --- |
| The planner lists an expression's variables without copying it, and counts their uses once for each step. | The copying was 28% of `CyclicDefinitionsTest` and 40% of `PlannedErrorsTest`. One of the latter's tests went from 56 s to 5 s. |
| An error check no longer searches lists of goals for a result that it never used. | That was a third of the longest test of `CyclicDefinitionsTest`. With both changes the class took 316 s, and `PlannedErrorsTest` 120 s. On 32 loaded cores they had taken 747 s and 393 s. |
| Drills decode the simulated log once, and not at each look. | It was 18% of the first 25 drills. Four other drills and random seeds gain nothing. |
| Simulations are compiled with a node's smaller inlining limits. | 14 planted flaws took 248 processor seconds instead of 351. Each flaw has the whole system compiled again. |

With and without these changes, 120 random seeds gave the same counters and the same 5,613,340 events, and so did four drills.

## What did not pay

- With only the quick compiler, the 14 flaws took 204 processor seconds, but the longest took 45 s instead of 32. Higher thresholds for the optimising compiler gained nothing (261).
- I expected the simulator to have a hot spot. It has none: a seed with faults costs about 1.1 s, and the largest item is reading records by reflection, at 5%.
- End-to-end tests mostly start JVMs: about 7 processor seconds for a node and 1 for a command. `Shell.until` polls without a pause, but polling less often could miss a passing state, so it stays.

## What whole runs showed

`.ci/test-costs.tsv` has the times of a whole run of `4890e88f`, except that `OperatorTest` and `UsualQuotaTest` are estimates. The changes below were not timed one by one.

| fault of the schedule | remedy |
| --- | --- |
| Most Python files and many end-to-end classes had no record, so long ones began late, and `FaultRunTest` only after 22 minutes. | All have records. |
| Five suites open stored folders, whose port is fixed. They waited for each other, for minutes, and the last ended after 20 minutes. | Each has a loopback of its own. |
| Linux shares processors among sessions before it looks at priorities. Each node has a session, so all tests and their commands together had the weight of one node. | Each job has a session, and that of a simulation has the least weight. |
| `PlantedFlawsTest` ran alone at the end, on a third of the cores. | Idle cores get a second process, which claims the tests that are left. |
| The linter, which has no clock, held a place among the tests that have one. | It runs with the simulations. |

These took more than a third of a limit of wall-clock time. No test came within four times of its `@Timeout`.

| test | seconds | limit | now |
| --- | --- | --- | --- |
| the endless recursion | 251 | 300 for a command | [112 s, on cores of its own](../bugs/a-test-at-its-time-limit.md) |
| the linter | 463 | 1,200 of silence | Waiting for a processor does not count. |
| the release archive | 133 | 300 for each of two long commands | 93 s for both, on four busy cores |
| the five suites with stored folders | up to 158, with their waits | 600 for a turn, and 300 for a command | They do not wait. The longest Java test took 98 s, for dozens of commands. |

A job may be silent for three times as long as its record, so that limit leaves a factor of 2.3 on a machine that is 30% slower.

| less work | gain |
| --- | --- |
| A flawed build shares the modules that do not depend on its flaw, which are compiled already. A scenario is run only once without a flaw. | 16 flaws took 191 processor seconds instead of 237, side by side. |
| A simulation runs each query's fault-free twin once, and not again for each query beside it. | Twins were 32% of a sample of drills, most of it in one drill that now runs as few as half as many. Not timed. |
| The endless recursion is cheaper. | About 200 processor seconds. |

That is perhaps 1,500 of the 10,000 processor seconds that would have to go. What stands in the way:

- **The control loop polls.** It is 36% of the drills, and 39% of an idle coordinator, which uses a fifth of a core in its first minutes. No single item in it is above 7%.
- **Starting a node** costs 5 processor seconds. With only the quick compiler, three nodes started with 10.6 instead of 15.6, and idled 17% more cheaply.
  That would save perhaps 3,000 in all. It is not used, since those tests would then not run the JVM that users run, and their heavier queries would lose slack.
- Compact object headers, deeper inlining and wider type profiles together gained 1.5% on 150 seeds. The collector takes under 2% of a simulation.
