# On busy cores, "a message was lost" with no fault

**How it showed.** [An hour with no fault](../decisions/sick-nodes.md) began one such epoch. Reading found two causes. We do not know whether either was that run's.

**A stage that waits for its turn looked stuck.** The leader begins an epoch when no worker has worked on a stage for 5 s. A worker that was busy with other stages said so only if batches were waiting, and not if facts
were waiting to fire. With eight long firings on starved nodes, the simulator began an epoch about every 10 s, until one recovery had cost 60 s. The other timer, for a generation that does not drain, ignored turns altogether.
A worker now tells both timers when a stage with work to do has had no step for a second. Shorter waits are not reported, or a busy cluster would never notice a real loss.

**A late node really did drop facts.** A stage's first facts can reach a node before its orders. They were kept for only 10 s, on the guess that older ones belong to a stage that has ended.
Those of a stage newer than any that the node knows are now kept, within the same bound on their bytes.

**On 200 machines, a flood never recovered from a loss.** The realistic graph's components began an epoch for "a lost message" about every 20 s, for six minutes, until we cancelled them. Each epoch repeated the flood so far, since no generation had drained.
Reading showed that a node that is behind spends whole steps on merging, and leaves none for rows that only pass through it. Those now get half a step. A log in the next run showed a second cause:
rows waited at relays for over 10 s, for credit from the slowest machines. A worker now says when a batch of the draining generation waits in its inbox. No such epoch came in [any later run](../runs/release-0.3-on-machines.md).
Four drills that we tried did not show the fault on the old code, so only the inbox's count has a test.

**What remains by design.** A link that carries waves but no facts for 5 s still costs an epoch. So do early facts beyond an eighth of the heap's budget.

**Test.** The drill `LONG_WAITS_FOR_A_TURN`, and `WaitingThreadsTest.earlyFramesAreKeptHoweverLateTheOrdersCome`. `DrillsTest` expects `BATCHES_THAT_ARE_ONLY_LATE` to fail.
