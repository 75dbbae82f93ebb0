# A request that was repeated after 30 minutes acted again, or was refused although it had acted

**Found by** an independent review of 7143d708, in the manual, where it had become a stated limit of the promise that a request acts once.

**How it showed.** Once its receipt had gone, a copy of a submission ran and saved again, a copy of a refused one ran, and a copy of a drop that had succeeded got a 412.

**Cause.** A receipt takes some 250 bytes of every coordinator's heap, so it was deleted after 30 minutes, or with its query.

**Fix.** An expired receipt shrinks to a fingerprint of eight bytes, which is kept with whether the request acted (`ReceiptCompaction`). Fingerprints have no time limit.
They cover the request's text as well as its id. With the id alone, a script that always uses one id would have been told that its next drop was done, though nothing was dropped.

**The cost.** Up to a sixteenth more than the coordinators' budget for queries. A script that sends the very same load or query under the same id is now obeyed only once.

**What remains.** A random id has no date, so finite memory cannot tell every old one from a new one. The smallest cluster remembers about 130,000, and queries that save nothing are forgotten first.
A request with no id cannot be told from a second one with the same text. Versions still keep both kinds from destroying anything.

**Test.** `SpentRequestsTest` and `ReceiptCompactionTest`, of which `noRequestIsEverForgotten` is expected to fail.
