# A ceiling on quotas could not be taken back, and a lowered ceiling kept saves stale

**Found by** a tester of `d16884d6`.

**How it showed.** `accrete limits --max-quota 0` was refused, although the manual says that it restores the default. And once `--max-time` was below the limit with which a relation had been saved, every refresh skipped that relation.

**Cause.** The option was read as any other size, which must be positive. A refresh checked the saved request as if an analyst had just made it.

**Fix.** That option takes 0. A refresh's queries are held to the lower ceilings, as running queries are. A saved quota above the default ceiling is still refused, since nothing else would lower it. It costs nothing.

**Test.** `LimitsCommandTest` and `RefreshTest.ceilingsThatWereLoweredSinceASaveDoNotKeepItStale`, which both failed without the fix.
