# The name of a new node's folder was never synced

**How it showed.** By reading, while writing a test for the syncs of the coordinators' records. A power cut soon after a cluster's first start could remove each node's whole folder.

**Cause.** A node makes `--data`, and any folders above it, and synced only what is inside.

**Fix.** When a node first joins a cluster, it syncs each folder above its own on the same file system (`FolderSync`). That costs a few syncs, once.

**Test.** `CoordinatorRecordTest.aSyncLeavesTheRecordAndThePathToItDurable` watches the syncs. `CredentialsTest.soIsTheNameOfTheirFolder` does the same for the credentials.
