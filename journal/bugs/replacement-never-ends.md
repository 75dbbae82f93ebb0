# A replacement of a coordinator never ended, and blocked every later one

**How it showed.** Once, in `bin/fault-run local --seed 9495 --rows 300K`. The leader began to replace a coordinator that was slow
to restart, and logged neither success nor failure. When another was lost a minute later, no replacement began for three minutes,
although the status promised one.

**Cause.** Ratis restarts a sender that fails only if its follower is a member, which a successor is not yet. The change then
stays pending until the leader is idle or deposed, and only one change can be pending. In the record the log had just reached its
first snapshot, which purges entries that a sender may be reading. No stack was kept, so that this was the trigger is an
inference; a sender that is made to fail gives the same symptom.

**Fix.** A leader whose change is still copying after 20 failure timeouts (30 s, and 6 s more for each MiB of snapshot) steps
down, whatever holds the copy up. That cancels the change, and the next leader begins again. It costs an election, and running
queries a recovery.

At first it allowed 1.5 s for each MiB, though a follower may take 4.5 s to store one. A review sent a snapshot of 22 MiB at 3.5 s a MiB: the
leader stepped down about once a minute, and each copy began from nothing. It now ends, after 81 s. The price is that a copy of a large snapshot
that really is stuck is given up four times later.

**Test.** `InterruptedReplacementTest.aCopyWhoseSenderFailsIsGivenUpWhileCommitsGoOn`, which gave up after 90 s without the fix.
`aCopyWhoseChunksAllArriveInTimeIsNotGivenUp` sends a real snapshot of some 20 MiB. Real delays would be too close to a timeout, so the leader's deadline runs on a clock
that each chunk moves by 4.5 s. With the first allowance, the successor had no vote after 90 s of attempts.
