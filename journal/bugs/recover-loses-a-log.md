# `recover` could lose a cluster, or choose the wrong log

Found by playing an operator on real processes, just after `init` and `recover` were written. **All are fixed,** but for the rival that is cut off, and the wait on two hosts.

**One machine held the only log.** A node retires its log when it starts with the new credentials, and fetches the new one only after the first election.
Five nodes were recovered, and the machine that had run the command then lost its disk. The other four had the whole old log in `former/`, and `recover` said of each that it had none.
That is a loss of everything by one machine's fault, even in a healthy cluster that only wanted a new certificate. `recover` now reads the former log where there is no other.
The alternative was to keep the old log in use until the new one has arrived. It was not built, since Raft would then have to tell two logs apart in one folder.

**The guide's rule chose a log from before the last recovery.** The guide says to take the highest term, and then the highest entry, but a recovered cluster began again at term 1.
The old log ended in term 2 at entry 54, and the log that replaced it in term 2 at entry 31. A machine that had missed one recovery would thus win the next, and the nodes would delete all that had been loaded in between.
Each recovery now begins a million terms further on, which makes the rule true. The local command's own ordering of clusters was then needless, and is gone. The command also says when a log is of a replaced cluster.

**`cluster add` recovered without asking.** It took whatever log it found, so a one-host cluster whose coordinator was on an old folder would have given up its later loads in silence. This was found by reading.
It now first has the cluster serve a request, which every check for old folders must allow.

**Recovering a copy stopped the original.** A copy of a running local cluster has the same process ids and ports, so `recover --dir COPY` ended the original's nodes. The folder now notes whose the ids are.

**One coordinator shut the data out.** Naming only the survivor in `--coordinators` makes a cluster of one host. Its queries stalled, since four hosts with the data could not join, and the command had not said so. Now it does.
A second recovery brought everything back.

**A crash while the cluster was made looked like its loss.** `cluster start` was killed just after it had written the credentials. The next start overlooked the staged log, and advised deleting everything. It now counts that log.

**Two hosts need `recover` for one empty disk.** An empty log only endorses, so of two coordinators the survivor never won an election, in this release or the last. The message blamed the connections.
The message now names `recover`. With two, each has every committed entry, so `b8d1f31b` also let a node that had never joined vote for the other. A second reader undid that:
an empty machine and a partner that was restored whole would then acknowledge loads on an old state, perhaps beside the real cluster, where before they waited. A stall that `recover` ends is the smaller harm.

**A rival did not stop when it was reached.** A cluster that grew under format 3 keeps its secret when it is upgraded. Its first machine, restored whole from its time alone while the others were paused, acknowledged a load.
It acknowledged another 15 s after they had resumed: the real leader had refused it, but a leader looks only at nodes that ask to join it. A leader that is refused now probes the other, and so stops serving too.
While it is cut off, nothing can tell it from a cluster that never grew. So such a cluster needs one `recover`, or its old backups must be deleted.

**A wrong guess.** After a fork, two histories give one table id to different rows, and `recover` takes in the folders of both. That looked like a way to mix them.
It is not, because a part is named by its size and checksum too.

**Tests.** `ClusterCreationTest`, `ClusterIdentityTest`, `GrowthTest.oneOfTwoThatHasLostItsLogElectsNobody`, and `WrongFolderTest.aLeaderThatAnotherRefusesAsksWhatThatHasSeenAndStopsServing`.
