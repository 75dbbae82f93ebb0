# The checks of a snapshot saw only some haloes

**How it showed.** An independent review of 7143d708 listed it. A snapshot that was out of order after its 256th subhalo loaded. So did a catalogue of SWIFT that was wrong between
its 32,768 sampled groups.

**Cause.** Both checks were bounded, to save time.

**Fix.** Each split of a catalogue finds the most bound particle of each of its subhaloes. For SWIFT, a sum of hashes covers every group and particle in constant memory. Without most bound particles, each split checks
eight particles of each of its groups by their positions, and judges 16 groups at a time. Only the first 256 groups had been used.

**Left as they are.** Files with equal inodes, sizes, samples and times of change, to the nanosecond, are taken for one shared file. Any write or copy sets that time, so two such files differ only if a disk damaged one,
which is as unnoticed in a load from one machine. [A node that reads nothing](planning-node-lacks-a-snapshot.md) may compare nothing, but none of its rows are stored either.

**Cost.** The ids, or else the coordinates of the particles in groups, may be read once more. One task reads all of a SWIFT snapshot's `FOFGroupIDs`, where it stopped at 2^26 of a type. Neither was timed on a large run.

**Test.** `IncompleteSnapshotsTest.theOrderOfEverySubhaloIsChecked` and `theSizeOfEveryGroupIsChecked`, and `SimulationSurveyTest.thePositionsOfEveryGroupAreChecked`.
