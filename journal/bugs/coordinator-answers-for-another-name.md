# A coordinator answered for its former name

Found by a tester of `7143d708`.

**How it showed.** A coordinator restarted under its host name in place of its IP address. It could never replace its former name, so a cluster of three stayed degraded.

**Cause.** A link may be dialled by any name of a node. So the leader's entries for the old name reached the renamed process, which kept its log in use. By reading, one process could also have acknowledged entries for two voters.

**Fix.** Each request of the log names its addressee, and no other node serves it.

**Test.** `ReconfigurationTest.aRenamedCoordinatorReplacesItsFormerName`.
