# A dead node that was drained stayed missing

Found by a tester of `7143d708`.

**How it showed.** A machine died, and was then drained. The status went on listing it, and `AccreteNodeMissing` fired for ever.

**Cause.** A member was retired only at its eviction, and only if it had been drained by then.

**Fix.** A drain retires a member that is down and holds no partition. For a node that died during its drain, run the command again.

**Test.** `CoordinatorGrowthTest.aNodeThatIsDrainedAfterItsDeathIsMissedNoMore`.
