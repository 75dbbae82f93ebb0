# A leader that was cut off answered from the past

**How it showed.** In [a check from outside](../runs/checks-on-one-machine.md), a query was complete at one node, and a moment later the old leader refused its page as "not complete".
Cut off from the other coordinators but not from clients, an idle leader went on answering until it stepped down, some seconds later. In four tries of four it listed the
data sets without a load that the next leader had acknowledged, and served a token that had been revoked. It could commit nothing, so no data was lost, and no query's rows were wrong.

**Cause.** Every read relied on Ratis's linearizable read. That skips its round of heartbeats if the commit index has not moved since the last round, and it never moves on a leader
that is cut off. The existing test read just after a commit, and the simulator's log keeps the contract by construction.

**Fix.** Each read also asks the other coordinators for their terms, and waits until a proven majority knows no later one (`TermCheck`). If they do not answer in 20 ms, a commit
takes the read's place, as before. Making every read a commit would have been simpler, but clients that poll would then fill the log, and force a snapshot of the catalogue every few seconds.

**Cost.** Each batch of reads takes a round trip to the other coordinators, where an idle leader used to take none. It needs no disk.

At first a read took its own term from the coordinator's status, which reads the log. That takes a lock, and threw on the caller's thread if Ratis had just closed the log
(`ReconfigurationTest.aReadOnACoordinatorThatIsBeingDismissedFailsWithoutThrowing`).

**Test.** `LeaderLossTest.norDoesOneWhoseLogIsIdle`. On real processes, the four tries now get no answer from the old leader.
