# Repair beside a recovery

**The problem.** On 8 machines, a loss cost shortest paths 23 s by the query's own report. The nodes sent 14 GB in place of 7, because they copied the lost machine's 6.5 GB of input while the query recovered.
Two copies of all of it were left.

| option | verdict |
| --- | --- |
| Limit the rate of repair | Not built. No one rate suits all machines, and it would slow the repair of a lone copy too. |
| Wait until the query ends | Not built. A busy cluster would never get its third copies back. |
| Wait for a minute at most, and only for third copies | **Chosen.** |

Making cold replicas wait (`ColdRepair`) was not enough, as we had thought it would be. A lost backup was replaced by the cold replica only if that kept the shares even, and otherwise by a node that had to copy everything.
Now a whole cold replica always takes its place. Moves that only even out the backups wait too (`HandoverScheduler`).

A backup never waits, so a partition that is down to one copy gets its second at once. A second loss ends the wait, and so does an idle cluster. Tables that are committed after the loss do not wait.

**The price** is up to a minute more with two copies, and with uneven backups. The copying is postponed, and not saved.

In the drill `THIRD_COPIES_WAIT_FOR_A_SWEEP`, under 1% of the input is now copied during the recovery. **The gain in seconds has not been measured on machines.**

On machines the wait at first [ended between two stages](cost-of-a-loss.md).

From 20 nodes on, the wait is now [five minutes](after-a-loss-among-many.md).
