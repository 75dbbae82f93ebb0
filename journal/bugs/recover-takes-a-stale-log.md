# `recover` took a log that it knew to be stale

Found by an independent review of `7143d708`.

**How it showed.** The copy of a job's folder was recovered from `node0`, as the manual said. That node had once lost its vote. The command warned that decisions were lacking, but had already acted, and a data set was gone.

**Cause.** The command worked out what was lacking only for its report. And it looked at one folder, although a job has all of them side by side.

**Fix.** In a job's folder it uses the latest log of any node. Elsewhere it refuses, before it changes anything, a log that is known to lack decisions of which another coordinator had a copy. `--accept-loss` overrides that.
It knows from what the node itself had seen, and from a new record beside the credentials, of each leader's last saved change. The second catches a node that was down until the end.
The coordinators' ordinary records would not do: a healthy follower often lacks the eviction that is committed while a cluster stops.

**What it cannot know.** A node that was down, and has its own copy of the credentials, holds no evidence. The dry runs on all coordinators remain the way to choose.

**Cost.** One more rename and sync for each commit that changes a data set. A script that recovers from such a log on purpose needs the option.

**Test.** `RecoverTest.aLogThatLacksALoadIsUsedOnlyIfTheOperatorAcceptsThat`.
