# A drained coordinator kept using a processor

**How it showed.** A coordinator that had been drained, and was left running, used about a quarter of a core.

**Cause.** It is never sent the entry that leaves it out, so it believed that it had lost its leader, and asked the others a hundred times a second. Only a coordinator that had not caught up could close its log.

**Fix.** One that has caught up closes it too, once the committed state has listed it as a coordinator and then dropped it, and nobody has called on it for five seconds. So does a successor whose replacement was given up.

**Test.** `ReconfigurationTest.aCoordinatorThatIsDrainedClosesItsLog`.
