# An endless large query held up other analysts' large queries

**How it showed.** A large query that did not fit in memory beside an older one waited for that one to end. If it never did, the wait lasted until its time limit, which is 24 hours at first.

**Cause.** The oldest query never yielded, so that some query always ends, and it kept its claim on the memory for as long as it ran.

**Fix.** Nothing tells an endless query from a long one, so neither is stopped. But once a stage has run for two hours, other analysts' queries no longer wait for the memory that its analyst claims.
They run beside it, and both spill, which can make them several times slower. Only one analyst's claims are set aside at a time, or a queue of long queries would all spill together.
So two analysts with endless queries can still hold up a third. A query that does not fit on *disk* beside a running one also still waits, with a reason, as promise P70 says it does.

**Test.** `DiskSharingTest.anEndlessLargeQueryLetsAnotherAnalystsLargeOneRun`, and the three cases of `SpaceAdmissionTest` with overdue queries.
