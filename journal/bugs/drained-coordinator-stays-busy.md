# A drained coordinator kept using a processor

**How it showed.** A coordinator that had been drained, and was left running, could use about a quarter of a core. Two ordinary drains on real processes did not show it.

**Cause.** It is never sent the entry that leaves it out, so it believed that it had lost its leader, and asked the others a hundred times a second. Ratis stops it if it asks the leader for a vote, which is usual, but it may not know the leader. Only a coordinator that had not caught up could close its log.

**Fix.** One that has caught up closes it too, once the committed state has listed it as a coordinator and then dropped it, and nobody has called on it for five seconds. So does a successor whose replacement was given up.

**Test.** `ReconfigurationTest.aCoordinatorThatIsDrainedClosesItsLog`.
