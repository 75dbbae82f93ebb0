# Raw output, and a library that checks its data

## The problem
A new user had to write a converter to get from a simulation's files to `member`. With such files the HDF5 reader
also failed in five ways: an empty chunk, a virtual dataset beside the wanted one, the scale-offset filter, NaN, and
unsigned ids. And the library believed its input: `lineage` gave one ancestor for a galaxy that did not exist, and twice
the origins when halo ids repeated between snapshots.

## Keeping jHDF
jHDF 0.13 could not read SWIFT's output. It has no N-bit or scale-offset filter, decodes only the usual precisions,
and parses all of a group's children at once, so one virtual dataset hides the rest. The alternative was the HDF
Group's C library, which would need native code on 200 machines, lets one thread in at a time, and would end the node
on a damaged file. We did not build that. jHDF takes filters from outside and has public parsers for a group's
links, so some 400 lines of ours supply what is missing (`Hdf5Object`, `Hdf5Number`, three filters). Each is tested
against what h5py reads, bit for bit.

Reading its source found two more things. Its Fletcher-32 filter verifies nothing, so a flipped bit in an uncompressed
chunk would have been loaded. And it maps every chunk into memory, where GADGET-4 writes chunks of 1,000 rows.

## Finding a particle's halo
Membership is implied by the lengths of all haloes before it. A node could keep each snapshot's offsets, but for 14
million subhaloes that is 200 MB of heap for each snapshot being read. So a task walks the catalogue from its start,
in constant memory, and is given at least four particles for each halo that it walks. AREPO writes no offsets, so they
are always added up, and GADGET-4's written ones serve as a check.

A task names one snapshot, and a node opens only the snapshots that it is given. The node that plans the load reads
one header of each, since 900 snapshots of 680 chunks are 1.2 million files.

Four snapshots of 12 million particles in AREPO's layout, written with h5py in deflated chunks of 1,000 rows, gave
95 million rows in 8.9 s and 49 CPU seconds, on 3 newly started nodes that shared 8 busy cores. `member` and `ranked`
each read the ids, so they are read twice. Nothing larger has been loaded.

Ids of 2^63 and above keep their bits and appear negative. Declaring the library's particles `unsigned` would have
broken every data set that was loaded as `number`, and an id is only ever compared for equality.

## GADGET-4's trees
The rule is short: 16 particles, 1 / (1 + sqrt(rank)), no skipped snapshots. It gave all 1,279 descendants and all
1,162 main progenitors at the first try. Two things in GADGET-4's source matter for other runs. Its main progenitor adds
up particles, not masses, so the program does that too, and ties cannot be broken by rounding. And it ranks all
particle types together, but writes each type in its own order. That order is lost, so with gas or stars in a
subhalo nobody can reproduce the trees from the files alone.

## Checking that halo ids are unique
`lineage` is the main job, so the check had to be cheap. On a first run over 40 million generated rows, with 3 nodes of
2 threads, we compared bytes sent, as the machine was too busy for times to mean much (3.2 to 3.7 s with no check).

| check | MB sent | extra passes over `member` | misses |
| --- | --- | --- | --- |
| none | 1,096 | | everything |
| the origins' and the galaxies' snapshots | 1,097 | 0 or 1 | an ancestor whose twin brings its own parents |
| every snapshot of each ancestor | 1,216 | 1 | nothing |
| every halo's snapshots, as a set; as a count; as a `min` and a `max` | 1,237; 1,215; 1,243 | 1; 1; 2 | nothing |
| **the snapshot as part of the key of `shared`**, and the origins' | 1,161 | 0 | see below |

We had guessed that a projection to halo and snapshot would cost nearly nothing, as files are sorted by halo. It costs
11% more traffic and a pass over 30 billion rows, even for a question about one galaxy. With the snapshot in the key,
the check reads only what the query derived anyway, for 6% more traffic. It misses a repeated id only if one of the
two haloes has no parent and is no particle's origin. The variants were scratch files, and the table is all that is
kept of them.

It is not free in CPU either. Three later pairs of first runs, after the planner's passes had landed, took 20.1 to 20.7 CPU
seconds without the check and 22.6 to 23.9 with it, about 15% more. Two more pairs, at a higher load, ranged from 6% less
to 12% more. The exact check of every ancestor cost about the same CPU (21.7 to 23.3) and twice the extra traffic. Dropping
equal neighbouring rows at the sender took a bare projection from 2.7 CPU seconds to 1.7, but did nothing for `lineage`,
which scans the index by particle, and was not kept.

The programs over a catalogue check only the haloes that they visit, for the same reason.

## Not checked
A source that is in no edge may be a mistake, or an isolated vertex, and a list of edges cannot tell which. Looking
for it among the edges' ends would also cost shortest paths another pass.
