# One analyst took every place for loads

**How it showed.** Two blocks that took an hour to decode held both of a node's places for loading, and nobody else could load. With
one spare place, two analysts could still do that together.

**Cause.** All of `ConcurrencyLimit`'s places were open to anyone.

**Fix.** Each analyst's first request has a place of its own, for up to 64 analysts at once. Only further requests compete. A node
may so run more tasks than it has threads, each within its share of the heap. Reading footers, which reserves no heap, still serves
two analysts at a time, in turn.

**Test.** `ConcurrencyLimitTest`.
