# A successor that died blocked every replacement on a busy cluster

**How it showed.** A worker died while it was being sent the log. No other worker was ever tried, so the cluster stayed degraded
for as long as it had work.

**Cause.** Ratis looks at a successor's progress when it answers, or when nothing has been committed for 4.5 seconds. Only then
does it notice that its time is up.

**Fix.** `Staging` makes Ratis look after every failed call, so the successor is given up after nine failure timeouts. It costs
nothing.

**Test.** `InterruptedReplacementTest.aSuccessorThatDiesDuringTheCopyIsGivenUpWhileCommitsGoOn`.
