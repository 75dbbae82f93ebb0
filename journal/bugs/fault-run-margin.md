# `FaultRunTest` could fail by chance on a busy machine

**How it showed.** On four busy cores it once passed by 0.1 seconds: 70.8 lost, of which 10.9 were explained.

**Cause.** It times queries by the wall clock, against runs made after the faults. `bin/test` ran it beside the simulator's tests, which use every core, so time that they
took was put down to a crash. A slow query that listed no recovery was not repeated either, and all of its time counted as lost. And the hostile analyst's rule of 1,024
alternatives is now and then refused when it is submitted, because "planning takes more memory than the leader has". That is a documented limit, and the very thing
that the rule tries, but the checkers did not expect it.

**Fix.** `bin/test` runs it last and alone, which adds its few minutes to the whole. Slow queries are repeated whether or not they list a recovery, and that refusal is accepted for that program alone. Its seed, workload
and limits are unchanged. It can still fail on a machine that something else keeps busy, or that has very few cores: promise 4 is then really broken.

**Test.** `CheckersTest.aSubmissionMayBeRefusedOnlyForWhatMustFailTheQuery`. A review found that the excuse at first covered any refusal that matched any expected failure, and
planning that took too long. It now covers only the leader's memory. None shows a margin. The verdict prints the worst of each measure, and every excuse.

## One failure that was never explained

On `68cff99d`, on an idle machine, the test once ended after 58 seconds with exit code 2, which is an exception in the run itself and no verdict. By the seed, that is about when it kills the leader and then
corrupts a disk. Only the test's message was kept, and that did not name the exception. It may have been a node that exited, or one that would not start.

About 35 replays and 130 other faults did not show it again. Nor did these attempts to make it likelier:

| suspect | attempt |
| --- | --- |
| a full heap | 30 faults beside seven hostile analysts, nine of them with a quarter less heap. No node exited |
| damage that stops a start | 70 corrupt disks, with twice the files spoiled, mostly in their first and last bytes. Every node came back |
| an error in the status while nodes come and go | three clients asked for it without a pause during all of those, and got only answers and 503s |

Nothing was fixed, and the test is unchanged, except that its message now has the exception and what any node logged as it stopped.
