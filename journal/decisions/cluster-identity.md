# Wrong folders, and a schema for the log

**Overtaken in part.** [Only an operator now makes a cluster](init-and-recover.md), and `recover` replaces the repairs by hand.

Two defects were reported against `0106c5a` (not our own measurements). Three coordinators started on empty folders made a
new cluster, and after a dozen queries the workers had deleted their data as unknown to it. And an upgrade crashed every
coordinator, because the log's schema was whatever the Java records declared.

## Which coordinators a node may follow

A cluster's id stops the reported case, but not its nearest relative: all coordinators started on *old* folders of the same
cluster. The workers' newer tables are then just as unknown, and are deleted once the table counter passes them.

| option, weighed on paper | |
| --- | --- |
| an id alone | misses old folders |
| refuse a state with a lower version than the node has seen | the old coordinators' version grows too, and soon passes any |
| compare the highest table id on the node's disk | the same, and a node may rightly hold parts that are newer than its state |
| **the state lists its leader terms, and a node remembers the term and version that it last acted on** | chosen. PostgreSQL's timelines work like this |

Coordinators that go back in time always begin a new term, at a version that the nodes saw in another, so `ClusterHistory`
tells the fork at any later time. It is checked by the leader when a node answers a probe or passes on a request, by each node
before it applies a state, and by an elected coordinator before it leads. Raft's messages carry the id as well, or a longer
foreign log would overwrite ours.

A refused node stays up and keeps asking, so putting the coordinators' disks back needs no other step.

**Limits.** `last-seen` is written in the background, at most ten times a second. A node that is killed can thus forget its
last tenth of a second, and one whose file is damaged is checked by the id alone. So is one that has been away for 256 terms.
All three have since been mended: [the first](../bugs/last-seen-is-late.md), [the second](../bugs/damaged-last-seen.md) and [the third](../bugs/away-for-many-terms.md).

**The id is a file's name.** The fault runner damages the contents of three files in ten, and a node must come back from that
by itself. With the id inside a file it could only refuse to start, or join whoever asked. `store/` and `consensus/log/` have
their own markers because an existing test copies a log alone into an empty folder, as the operations page advises. That also
catches one volume of two being wrong.

On real processes, with eight nodes: two coordinators on empty folders elected nobody, and all was well when their disks
returned. One on another cluster's folder was kept out, and that folder was byte for byte the same afterwards. `CoordinatorsTest`
has all three on empty and on old folders.

## The schema

| option, weighed on paper | |
| --- | --- |
| classes generated by `protoc` | some fifty records would each need two hand-written conversions, and the build a native compiler |
| a `.proto` file matched to the records by name | renaming a Java field would still change what can be read |
| **a number on each component, written in Protocol Buffers' wire format** | chosen. A new field is one annotation, and the `.proto` file is generated and held by a test |

`protoc --decode` read a real cluster's whole state with `log.proto`, and found no unknown field. That snapshot is kept
as a test. Unlike Protocol Buffers, we refuse unknown fields, because the state is written back whole.

Plans are left out on purpose. They change with every planner, and an index's name means something only to the build that
made it, so reusing either after an upgrade could give a wrong answer. They are stored as opaque bytes, and the first leader
of another build discards them. The price is that an upgrade restarts unfinished queries and rebuilds indexes.
See [the format](../../docs/internals/storage-format.md).
