# `init` and `recover` could leave a cluster that cannot start

**Found by** a tester of `5ef20a8a`, by reading.

**How it showed.** An `init` that was killed in its last second left a secret and no key for TLS. Nodes off loopback refused those credentials, and a second `init` refused to replace them.
Also, `recover` took a list of coordinators that lacked its own node. The only log then lay with a node that could not be elected, and the cluster waited.

**Cause.** The key was made after the secret, whose renaming is what makes the cluster. And nothing compared the first log with the node that had it.

**Fix.** The key is made beside the secret's draft, and moved into place before it. A node refuses to start on a first log that does not name it, and says what to do.
`recover` cannot refuse, since a folder may be recovered at a new address. It says so if the folder's former address is not in the list.

**Test.** `ClusterCreationTest.aSecretNeverTakesEffectWithoutItsKey`, and `RecoverTest.aLoneNodeIsRecoveredAtANewAddress`.
