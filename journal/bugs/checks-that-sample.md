# The checks of a snapshot saw only some haloes

**How it showed.** An independent review of 7143d708 listed it. A snapshot that was out of order after its 256th subhalo loaded. So did a catalogue of SWIFT that was wrong between
its 32,768 sampled groups.

**Cause.** Both checks were bounded, to save time.

**Fix.** Each split of a catalogue finds the most bound particle of each of its subhaloes. For SWIFT, a sum of hashes covers every group and particle in constant memory. Three
checks still sample. Without most bound particles, positions are only statistical evidence, and those of 256 groups are used. Files with equal inodes and times on two nodes are
taken for one shared file. And [a node that reads nothing](planning-node-lacks-a-snapshot.md) may compare nothing.

**Cost.** The ids may be read once more. One task reads all of a SWIFT snapshot's `FOFGroupIDs`, where it stopped at 2^26 of a type. Neither was timed on a large run.

**Test.** `IncompleteSnapshotsTest.theOrderOfEverySubhaloIsChecked` and `theSizeOfEveryGroupIsChecked`.
