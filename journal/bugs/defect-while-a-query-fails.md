# A defect that recurred while its query was failed ended the leader

**Found by** the developer who made defects fail only their own item, by reading.

**Cause.** The step that throws is undone, and the query is then stopped outside any attempt. Stopping writes the query's history, with the code that may just have thrown. A stored cause would have ended each leader in turn.

**Fix.** Such a stop is an attempt of its own. If that throws too, the query's entries are exchanged for its outcome, and its history is left as it stands.

**Test.** `LastingDefectTest`, in which the planted exception left the leader's step.
