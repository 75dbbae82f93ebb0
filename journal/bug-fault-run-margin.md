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
