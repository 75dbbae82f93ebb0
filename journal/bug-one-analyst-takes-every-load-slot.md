# One analyst took every place for loads

**How it showed.** Two blocks that took an hour to decode held both of a node's places for loading, and nobody else could load.

**Cause.** `ConcurrencyLimit` let each analyst take all of its places.

**Fix.** It has one more place than an analyst may take, so one who is alone loads as fast as before. Two analysts together can
still fill it, for as long as their requests take.

**Test.** `ConcurrencyLimitTest`.
