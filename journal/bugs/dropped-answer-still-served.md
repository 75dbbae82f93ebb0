# A node served an answer's pages after its query was dropped

**Found by** a tester of the archives, at one node of three. It was not traced then.

**Cause.** `ResultCache` kept the last 32 results of each node, and never asked again about a final one. The files outlive the drop until the next sweep, and a small answer's for as long as it shares them. An empty output needs no file at all.
A snapshot was asked about only every five seconds.

**Fix.** Every page already had the leader admit its token. That question now also names the query and the snapshot, so there is no further round trip, and the five-second timer went.
The cache is also bounded in bytes, since 32 results of very wide programs could fill a small heap.

**Cost.** A page of an archived query needs the archive's records on the leader, which caches 4 MiB of them.

**Test.** `DroppedAnswerTest`, in which all six pages at two nodes were served after the drop, and `ResultCacheTest`.
