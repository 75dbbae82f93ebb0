# After a restart of everything, coordinators did not wait for a worker after all

**How it showed.** Five processes were killed, and only the three coordinators were started again. They served at once, though [they should wait](old-coordinators.md) until a worker has checked their log. Coordinators that had been restored whole would have acknowledged loads that were bound to vanish.

**Cause.** The leader asked for a witness only if no earlier process was still a member in its first epoch. But a silent worker stays a member until the failure detector gives it up. When most members are silent, that takes just as long as the leader waits for them, so the slightest delay left them members. The tests' clock had no delays.

**Fix.** An earlier process counts as running only if the leader does not suspect it, and a leader that has restarted suspects each until it answers. The wait after a power cut, which the guide describes, now really happens.

**Test.** `WrongFolderTest.aWorkerThatIsNotYetEvictedVouchesForNothing`.
