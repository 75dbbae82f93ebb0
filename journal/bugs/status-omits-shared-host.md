# The status's JSON did not say that the coordinators share a host

**How it showed.** On two hosts with one coordinator, the text of `cluster status` warned that the data would not survive that host's loss. The JSON and the console showed a redundant cluster that was not degraded.

**Cause.** The command worked the warning out for itself. It also said the same of two coordinators in three, although [decisions are on both hosts](decision-on-one-host.md).

**Fix.** The node works it out, as `redundancy_warning`, and the command and the console show that. At first `degraded` stayed false, since scripts wait for it to clear. But those scripts then take the data for safe. So a cluster of several hosts is now degraded while one host has every coordinator. The cost is that two nodes with one coordinator are always degraded. A cluster of one host has no copy to miss, and says `redundant: false` instead.

**Test.** `StartTest.theStatusSaysThatOneHostHasTheOnlyCoordinator` and `CoordinatorReplacementTest.aClusterIsDegradedWhileOneOfItsHostsHasEveryCoordinator`.
