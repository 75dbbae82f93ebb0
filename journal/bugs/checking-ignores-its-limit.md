# Checking a program ignored its time limit

**How it showed.** A union of 20,000 types used 300 times, or 450 slow patterns, kept a thread for minutes.

**Cause.** Comparing two unions took quadratic time. Neither that nor compiling a pattern looked at the limit, and a small
program had no limit at all.

**Fix.** Unions are compared in linear time, and have at most 500,000 members in all. Types, patterns, includes, grounding,
suggestions and each statement check for cancellation, and the limit covers small programs too.

**Test.** `HostileTextTest.costlyTypesAndPatternsCanBeCancelled` and `aLargeUnionTakesLinearTimeAtEachUse`.
