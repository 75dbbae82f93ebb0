# The release, and backups

**Problem.** The archive needed a JDK, had no Python client, and 58 of its 122 links were dead (not our own count). A cluster's
data could leave it only through one client, so every Slurm job began from raw files.

## The archive

It now holds a runtime made by `jlink`, with all of `java.se`. A list of modules from `jdeps` would be smaller, but a
module that a library loads by reflection would then be missed only on an operator's machine. We did not try it. The archive is 98 MB.

Documents are copied with every file that they link to, so links work by construction. Rewriting links to point at a public
repository was the alternative, and the project has no public address.

`ReleaseTest` also opens a node's folder and a backup that are kept as the released format wrote them. `LogSchemaTest` guards the log's
schema, but only such a folder covers Ratis's files and the tables too.

The Maven wrapper names no repository. It takes one from `MVNW_REPOURL` or from the mirror in the user's settings, and with neither
the scripts use an installed Maven.

**A bug found on the way.** `BuildId` chose the jars to checksum by module names that [the renaming](renaming.md) had changed. Builds that
differed only in `core`, `compiler`, `runtime` or `server` would have accepted each other. It now takes every module's jar.

## Backups

| design | |
| --- | --- |
| Copy the nodes' folders | Needs the same cluster and the same format to restore, which are the two things that a backup should outlive. |
| Run a query that outputs every relation, and fetch it | Worked already, but builds a second copy of the data set, and sends every row through one machine. |
| An export stage in the runtime | Would read each part locally, but puts file output and its failures into the code that keeps the promises. |
| **Tasks that a client hands to any node, as for loads** | Chosen. A task names immutable parts, so it can be repeated anywhere and needs no lock. |

Only the last was built. Its price is that most rows cross the network once more, from a part's holder to the node that
writes the file. A backup does not pin its parts, so dropping the data set fails it.

On three local nodes of two threads, with the machine's load near 90, 30 million edges took 4.1 s to back up (461 MiB) and 8.0 s
to restore, in one run. It has not run on real machines or on a network file system.

Until now no request could write a file. `--backups` is separate from `--allow`, so that a simulation's folder does not become
writable. A marker file ties a folder to one attempt, and also shows when the folder is not really shared.

**A wrong assumption.** We expected to restore through the Parquet reader as it was. It cut each *file* into 192 blocks, and every
block becomes a part, so thousands of files would have made a million tiny parts. It now sizes blocks by the whole input.
