# A broken link waited 45 seconds for its epoch

**Who found it.** Seed 95 of the drill `ALL_KILLED_AND_BACK_ONE_BY_ONE`, in [the runs of 100 seeds](../runs/strict-fault-tests.md).

**How it showed.** On starved nodes a query reported 62.8 s lost. A link had broken just after the nodes restarted, but the leader began its epoch 45 s later, and so undid work a second time.

**A wrong guess.** The trace dates a break by its epoch, so we first looked for a connection that had outlived its peer.

**Cause.** The leader began such an epoch only at a moment when it suspected neither end, since an eviction would otherwise follow. But the node repeats its complaint at every heartbeat, and each complaint makes both ends suspect.
A busy leader took each answer to its probes in the same step as the next complaint, and so never saw that moment.

**Fix.** It is enough that each end has answered once since the break. That seed then reported at most 24 s.

**Cost.** If an end dies just after it has answered, that takes two epochs in place of one.

**Test.** `BrokenLinkTest`, and that seed in `DrillsTest`.
