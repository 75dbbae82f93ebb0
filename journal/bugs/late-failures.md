# Four failures came late on a starved machine

**How it showed.** [A check from outside](../runs/checks-on-one-machine.md#the-check-of-52d317fb) timed them on overloaded cores. Each was then traced on three cores, both idle and shared with 24 spinning processes.

| promise | late by | cause | fix |
| --- | --- | --- | --- |
| P66: a stuck step fails its query at 60 s | 13 s; 3 s on idle cores | A stuck worker reported itself only to the *next* wave. By then unanswered waves are 16 seconds apart. | It answers the waves that are waiting for it. |
| P70: a query that cannot fit fails within seconds | 23 s | For six seconds after an eviction the leader assumed that the room was there, while the query used it up. So the second index went six seconds after the first, and the two waits added up. | What queries take meanwhile is subtracted. The second eviction now came after 0.8 s. |
| P39: a command gives up after 20 s | 8 s; 0.5 s on idle cores | Mostly its JVM's start, which took 3 to 12 s on the starved cores. From its first connection it took 20.1 and 20.2 s. But it looked at its deadline only when another attempt was due, which on a slow cluster can be 7.5 s later. | It wakes at the deadline. |
| P71: a load that meets full disks fails in about 10 s | 20 s | Not a bug. The disks had 4 MiB left when the command began, and the rest was its start and its work. | None. |

These are the loads, in seconds from the command's start. The disks were watched every 0.3 s.

| cores | first block stored | disks full | exit | from full to exit |
| --- | --- | --- | --- | --- |
| idle | 0.9 | 4.2 | 14.1 | 9.9 |
| idle | 0.9 | 2.7 | 12.7 | 10.0 |
| starved | 11.7 | 34.4 | 44.7 | 10.3 |
| starved | 5.5 | 17.6 | 27.6 | 10.0 |
| starved, large blocks | 5.2 | 5.8 | 16.1 | 10.3 |

**What stays.** A query whose disk refuses it within six seconds of an eviction is recovered once, and fails only when it has filled the disk again. That took 3 to 7 seconds on idle cores, and was the 23 on starved ones.
Failing it at once could fail a query that fits, since the evicted files may not have been deleted yet. It takes a disk that fills by a fifth in six seconds.

**Test.** `WaitingThreadsTest.aStuckWorkerFailsItsQueryWithoutWaitingForTheNextWave`, `DiskSharingTest.aSecondIndexGoesAtOnceIfTheDisksFillWhileTheFirstIsBeingDeleted` and
`HedgedCallTest.givesUpOnTimeHoweverLateTheNextAttemptIsDue` fail without their fixes. `PublishTest.partsThatMeetAFullDiskTogetherAllFailAfterTenSeconds` holds the load to its ten seconds.
