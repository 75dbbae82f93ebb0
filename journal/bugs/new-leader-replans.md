# A new leader gave up a long recursion

**How it showed.** The leader died after 78 s, and the next started the stage again in another join order.

**Cause.** The order is reviewed whenever the joins have doubled, but a new leader counted from nothing, and so reviewed it at once.

**Fix.** Reviews come at fixed numbers of joins, and a new leader skips those that have passed. It costs nothing.

**Test.** `EstimateReviewTest`.
