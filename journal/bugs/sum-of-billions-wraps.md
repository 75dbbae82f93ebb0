# A sum of over 2^31 values wrapped round

**How it showed.** Inside a recursion, the mean of 2.2 billion values that were all -1 came out as -8384883670.87, and the query was complete.

**Cause.** `ExactSum` adds up to 2^32 to a limb each time, and never carried. `AggregateOperator` stores no rows, so nothing bounded the additions.

**Fix.** The limbs are carried after every 2^29 additions. It costs one counter.

**Test.** `ExactSumTest.billionsOfValuesDoNotOverflowALimb`.
