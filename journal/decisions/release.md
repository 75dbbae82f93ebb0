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

The project names no Maven repository, since sites differ in which they may reach. Apache's wrapper needs one, and without it
failed with only `wget: Failed to fetch /org/apache/...`. So `mvnw` is now a short script in front of Apache's, which is unchanged. It
takes the repository from `MVNW_REPOURL` or from the mirror in the user's settings. With neither, it uses a Maven that was fetched
before or installed, or says what to do. A machine with no Maven and no mirror therefore still needs that one variable.

**A bug found on the way.** `BuildId` chose the jars to checksum by module names that [the renaming](renaming.md) had changed. Builds that
differed only in `core`, `compiler`, `runtime` or `server` would have accepted each other. It now takes every module's jar, and
`BuildIdTest` reads the list of modules from the build.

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

## The time that the tests take

`bin/test` took 21 minutes on 32 cores, mostly with few of them busy. Classes that start real nodes ran one after another, because
their ports could clash in two ways:

- A test asked the system for a free port, closed it, and gave it to a node. Meanwhile, or while that node was stopped, the
  system could lend the port to any outgoing connection.
- `cluster start` keeps a stopped node's port in a registry in the home folder, and each test had a home of its own.

Now the end-to-end tests share one registry, and the server's tests take blocks of ports that the system never lends. A range for each
Maven fork would also have worked, but needed a new option in `cluster start` and did not cover the Python tests. Classes run in one
JVM for every 6 cores and 16 GB, with the static checks and the Python tests beside them. A small machine runs everything in turn, as before.
No test's workload or limits changed.

Two runs on 32 cores, which others were also loading, took 503 s without the real data and 672 s with it.

**Two cores leave little margin under 90 minutes.** The second run used 8,200 s of processor time. Four classes that were then pinned to two
cores took 0.57 s for each second of processor time that they had used on 32, which suggests about 80 minutes. The whole suite has not been run
that way. On two cores of the busy machine, `FaultRunTest` took 786 s, `SimulationTest` 634 s and `PlantedFlawsTest` 198 s. `bin/lint` took 177 s,
and 98 s with only the quick JIT compiler, which it now uses. Each of those is one run.

That run of `FaultRunTest` failed `RefusesOnlyWithCause`. The cluster was right: the test's client repeated a slow query, to time it without
faults, after it had dropped a relation that the query reads.

## The examples in the documents

Tests ran the examples of four pages, from a list. They now run every page that does not say why it cannot be run, which makes 15.
Ten of those share one node. Fragments of programs were completed, so that they compile.
