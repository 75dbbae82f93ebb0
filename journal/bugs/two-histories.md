# Two histories of one cluster could both serve clients

The entries on [moves](../decisions/moves.md), [`init` and `recover`](../decisions/init-and-recover.md) and [old coordinators](old-coordinators.md) conceded these cases. An independent review of `7143d708` listed them as losses.
**All are narrowed, and what remains cannot be fixed.** [The unreadable fence](unreadable-fence.md) has its own entry.

**Cause.** In each case a copy holds the cluster's secret and a log that can elect a leader. It then acknowledges loads that the other history lacks.

| how it showed | fix |
| --- | --- |
| A cluster grew from one host under 0.1. An image of its first machine is restored, and cut off. | With credentials of that release, coordinators that are all on one host serve nobody. A grown cluster moves a vote to another host within seconds. One that never grew needs the file `one-host`, which no image of a grown cluster has. |
| An image of the credentials' disk keeps their inodes, and takes a move. | `move` refuses while a node answers at an old address. An image that is mounted beside its original is known by its path. |
| Two copies of credentials that are older than `move` are each moved. | `move` refuses them without `--only-copy`. |
| A whole copy runs where it cannot see the original, or every machine is restored whole. | Clients remember the furthest position that they have seen, and the leader refuses a client whose position its history lacks. This also backs up the three fixes above. |

**Fixes that were weighed and not built.** Forcing new credentials at the upgrade would void the tokens of every early cluster, since nothing records which of them began on one host.
Letting a client's position stop the cluster, as a node's does, would let any analyst stop it.

**What cannot be fixed.** Take a whole copy that cannot reach its original, and a client that has never used either. The copy holds the very bytes that the original held at its last restart, and is sent the same messages.
The original had to serve then, so the copy serves now. Only an authority outside the cluster could tell them apart. An image that still runs release 0.1 checks nothing either.
A client's position is that of the node that answered it, which can be a few milliseconds behind the leader. The console keeps its position in the browser's storage (`test_the_console_remembers_how_far_its_cluster_has_got`). A plain HTTP client that sends none is a client that has never used either.

**Cost.** A one-host cluster of release 0.1 that is run with `accrete node` needs the file once. A deliberate restore of everything needs `recover`, or each user's consent. Clients rewrite one small file when the position advances.

**Tests.** In `WrongStartTest`, `aLoneHostOfAnEarlyClusterServesOnlyOnceItIsSaidNeverToHaveGrown` and `aMachineThatIsRestoredWholeRefusesAClientThatHasSeenMore`, whose last step asks the same for a new client and is expected to fail.
In `MoveTest`, `aMoveStopsThePredecessorAndItsOldCopiesServeNobody` and `credentialsThatMayBeACopyMoveOnlyOnTheOperatorsWord`, and `MovesTest.anImageThatIsMountedBesideItsOriginalTakesNoMove`.
