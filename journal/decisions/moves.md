# Moving a cluster

A coordinator's address was its identity in the log, so [a cluster whose addresses had all changed waited for ever](../bugs/new-addresses.md). The way out was `recover`, which draws new tokens and starts
unfinished queries again. A Slurm job meets that at every time limit. [The entry on `init`](init-and-recover.md) ends by saying that a copy of a whole cluster looks like a move, and that is the difficulty.

## What moves

| option | |
| --- | --- |
| Rewrite the addresses in the log, offline | Weighed on paper. Every coordinator's log and snapshot must change in one step, on machines that are down, and an old folder comes back with the old addresses |
| Know nodes by their folders' ids, and discover addresses by gossip | Weighed on paper. It needs no command, which is the flaw: two copies started side by side would each find a majority. It also ends the replacement of a coordinator by an empty folder at its address |
| **Keep the first address as a name, and look the present one up in a book** | Chosen. Only the code that dials changes. To the log, the placement and the checkpoints a move is a restart of every node, which the simulator already checks |

The books are the files `moves/1`, `moves/2` and so on in the credentials. Each is created once, by a hard link. Each has a random key that is part of the peers' secret, so nodes with different books cannot connect.

Hosts and racks needed no new code. A node states both whenever it joins, and the placement already gives a partition another backup if its two holders are not apart. `MoveTest` brings two holders
onto one host or rack, waits until the cluster is not degraded, destroys both, and reads the data.

The price is that logs, warnings and metrics keep the first address. We did not rewrite those texts, since a label that survives a move is also what a graph of a metric wants.

## Never two

The first version had only the fence: a leader looks for a later book after it has written its record beside the credentials, and before it acknowledges a change. It also refused a move on copied credentials.
Reading it against the cases found two holes.

- **The operator's guide copies the credentials to each machine.** Those nodes never see the move. Copies of their folders could run at the new addresses while systemd restarted the originals at the old ones.
  A folder now has a marker (`MoveMarker`) of the move under which it last ran. If it ran on copied credentials, the marker also has the inode of its log's folder, and only that very folder may take part in the next move.
  The same marker keeps a folder that has moved from running under an earlier book.
- **A copy of everything could run at the old addresses, once the original had left them.** Credentials now record where the original is, and a node that can read the original is fenced by it.

A second reader found a third. Only the secret's inode was recorded, so a clone of hard links (`cp -al`) passed for the original and took a move. The folder's inode is now recorded too, since a folder cannot be linked.

| also weighed | why not |
| --- | --- |
| `move` asks the old addresses whether a node answers | It proves nothing about a machine that is cut off, or that starts later. With the fence and the marker it adds nothing |
| Leases | They need clocks, and a cluster that stops when its credentials' file system does |
| A folder's birth time beside its inode | NFS clients differ in whether they report one, so an original would be refused |
| Refreshing the marker at every start | A user tries the copies at the new addresses before reading of `move`, and they would then pass for originals. The marker is refreshed only at the address that it records |

## Figures

`bin/benchmark --scenarios sick --programs move --rows 4M --nodes 8 --threads 1 --memory 900M --hosts-per-rack 2` stops every node two thirds of the way through a query. On four shared cores it took 53.2 s against 15.6,
and 44.3 against 13.9. Both answers were exact, and both are within the 60 s that a move may add. The times include the cold start of eight JVMs on those cores.

So short a query would pass even if it began again. We meant to compare the tuples joined, but that count is lower after a restart of everything. So we ran a recursion that counts upwards for 72 s on three nodes, and moved them.
The first snapshot afterwards had 1,541,018, and the count then rose by under 900 a second, so it had resumed. The machine's load had meanwhile reached 500, which we take to be why it was so much slower than before.

## What stays impossible

A whole copy or an image that cannot see the original knows of no move. Only [its clients can tell](../bugs/two-histories.md). At first a leader also acknowledged changes [while the fence could not be read](../bugs/unreadable-fence.md).
