# One command for a Slurm job

The old script started nodes and waited. It ran no script, restarted no node, and was killed at the time limit with its data. `accrete job` replaces it, and each run of it is one [move](moves.md).

## Who is in charge

| option | |
| --- | --- |
| The batch script supervises everything, with one `srun` for each machine | The old design. Restarts, the analyst's script and the clean stop would all be lost with the first machine |
| The cluster's leader runs the script | Weighed on paper. It would put the running of users' commands into the server, and cannot stop a job whose cluster has no quorum |
| **An agent on each machine, which agree through files and locks in the shared folder** | Chosen. The launcher only records the move and starts the agents |

Three locks carry the design. The launcher holds one, which keeps a second job out, and by which each agent checks that locks reach across machines. Every agent holds a shared one, so a new run begins only when
the last machine of the old run has stopped. The third belongs to the machine that runs the script. Safety does not rest on them alone: the move fences the earlier job's nodes, and each node locks its folder.

Nodes are named `node0:0`, `node1:0` and so on from the start. With first addresses as names, a later job that was given some of the same machines in another order would have had one text for two nodes.

## What the first version got wrong

- **Only the script's machine watched the time limit.** If that machine froze with its lock, nobody stopped the job. Every agent now watches, and they take turns to ask Slurm, once in ten seconds among them all.
- **A job that lost its first machine never ended.** Slurm 22.05 keeps such a job under `--no-kill`, but its batch script can no longer exit. The last agent now cancels or requeues it.
  It must not do so when a successor has stopped it, since a requeued job has the same id.
- **The script's options were taken for the command's.** The setting was made in a picocli model transformer, which had no effect there.

Slurm's `--signal` was not used. It reaches the batch shell or the steps at a time that may be a minute early, and it ignores a margin that is given after submission.

## The test

`SlurmJobTest` runs Debian's `slurmctld` and six `slurmd`, each with its own network, host name and processes. Killing a machine's first process ends everything on it, with its link already down.
No test waits for a timeout of Slurm's. A lost machine is declared down with `scontrol`, and the time limit is reached by lowering it to the margin, twenty minutes before Slurm would act.
The five tests took 190 s together on four cores, and passed in 601 s while eight busy nodes of another cluster shared those cores.

The shared file system is a local one, so a lost machine's locks are freed at once. On NFS that takes the lease, usually 90 s. No real NFS, Lustre or GPFS has been tried.

## Not built

- Several nodes on one machine, for a job that has fewer machines than the last.
- Staging the folders to local disks and back. Work that was done since the last copy would be lost at a node failure.
- A last checkpoint before the stop. The running stage loses what it would lose in a crash of every node.

`--requeue` is off by default, because a script that never ends would use up the analyst's hours.

## One file system

If the shared file system fails, every copy goes with it. No placement avoids that: between two jobs the cluster has no machines, so only what the user names as lasting storage can hold its data. A second such place is what a backup is.

NFS was to be tried on loopback, but the test machine's kernel has no client for it.
