# One of each policy in the control plane

Most of these mechanisms had each answered one measured slowdown, and together they made the leader hard to reason about.

| | before | now |
| --- | --- | --- |
| failure detectors | two, and a fixed 1.2 s among coordinators | [one](failure-detection.md#one-detector-again), and one `AdaptiveTimeout` whose floor is `--failure-timeout` |
| switches on the number of nodes | at 8 (four constants), 20, 33 and 48, at 16 on a host, and two multipliers; in ten files | at 8, 20 and 48, at 16 on a host, and the two multipliers; all in `ClusterSize` |
| what "is redoing" steers | admission, handovers, a worker's time slices and its rests | nothing: it only feeds `lost_seconds` and the state `recovering` |
| ages that make a query small, in the leader | 3, 4, 10, 10 and 24 s | 3 s or 4 million rows (`ServiceClass`), and 10 s for a long stage (`RunningStage`) |
| ways to give up a stage | five callers, each with its own tidying | `StageLifecycle.abandon` |

**`lost_seconds`.** We switched its three uses off (`ee8dc088`), and ran three shortest-path queries at once on twelve slow simulated
nodes, eight seeds each. A victim was any node, and came back after 3 s.

| simulated seconds | with them | without |
| --- | --- | --- |
| one crash: to the last answer | 202 to 216 | 192 to 207 |
| a crash every 15 s: to the last answer, seven seeds | 911 to 1,173 | 722 to 1,036 |
| there, the worst `lost_seconds` of each seed | 24 to 36 | 29 to 56 |
| there, the worst seed: time, and `lost_seconds` | 2,779 and 444 | 3,329 and 417 |

They made the metric look better and the queries slower, since a returning node was kept idle. They were added for
[24 starved machines](overload.md), and that run was not repeated. In the worst seed, with or without them, crashes came faster
than their work was redone for several minutes.

## Kept

- **The switch at 20 nodes.** We tried to merge it with the one at 48, but it was made for those 24 machines, where it
  guards promise 4, and it cost 18% at 16 nodes. We had no measurement to set against either.
- **Two spanning trees.** The control tree puts coordinators first and spreads relays over hosts. The waves' tree puts owners first
  and has as few children as its depth allows, because the leader sends every stage's waves. Only a few lines of arithmetic are common.
- **The worker's own notion of a light stage.** It must be decided within a millisecond, long before the leader knows anything.

## Lines and thresholds

Thresholds are named numeric constants. Lines are of main sources, with comments.

| | lines at `0106c5a` | after | thresholds at `0106c5a` | after |
| --- | --- | --- | --- | --- |
| `control/membership` and `control/tree` | 2,370 | 2,668 | 32 | 33 |
| `control/placement` | 566 | 568 | 16 | 14 |
| `server/consensus` | 1,566 | 1,912 | 15 | 14 |
| all of `control` | 8,999 | 12,572 | 106 | 146 |

Nothing shrank. The removals came to about 600 lines, tests included, while [identity](cluster-identity.md),
[replacement](replacing-coordinators.md), limits on requests and the management of disk space were added at the same time.
