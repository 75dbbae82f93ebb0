# The status's JSON did not say that the coordinators share a host

**How it showed.** On two hosts with one coordinator, the text of `cluster status` warned that the data would not survive that host's loss. The JSON and the console showed a redundant cluster that was not degraded.

**Cause.** The command worked the warning out for itself. It also said the same of two coordinators in three, although [decisions are on both hosts](bug-decision-on-one-host.md).

**Fix.** The node works it out, as `redundancy_warning`, and the command and the console show that. `degraded` still means that something is missing which the cluster was set up to have, since scripts wait for it to clear.

**Test.** `StartTest.theStatusSaysThatOneHostHasTheOnlyCoordinator`.
