# An endless large query held up other analysts' large queries

**How it showed.** A large query that did not fit in memory beside an older one waited for that one to end. If it never did, the wait lasted until its time limit, which is 24 hours at first.

**Cause.** The oldest query never yielded, so that some query always ends, and it kept its claim on the memory for as long as it ran.

**Fix.** Nothing tells an endless query from a long one, so neither is stopped. But once a stage has run for two hours, other analysts' queries no longer wait for the memory that its analyst claims.
They run beside it, and both spill, which can make them several times slower. 
At first only one analyst's claims were set aside, and only those on memory. An independent review of 7143d708 pointed out that two analysts, or one query that claimed the disks, still held another's up for a day.
Now the claims of all such analysts are set aside, on disk too, and the two hours count over all of a query's stages. If the disks do fill, the overdue queries yield if together they hold over two thirds, and otherwise the newcomer does.
A query that has yielded in this way waits for the others to end, so two cannot push each other out for ever. Having an overdue query always yield was rejected on paper: any analyst could then destroy another's day of work.

**The cost.** A queue of honest queries that each take over two hours now runs with one more spilling beside the others every two hours. One that also needs over two thirds of the disks can lose its work to another analyst's.

**Test.** `DiskSharingTest.anEndlessLargeQueryLetsAnotherAnalystsLargeOneRun`, `soDoThoseOfTwoAnalysts`, `anOverdueQueryYieldsTheDisksOnlyIfItHoldsMoreThanItsShare`, and the three cases of `SpaceAdmissionTest` with overdue queries.
