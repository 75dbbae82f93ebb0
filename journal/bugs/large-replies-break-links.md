# One analyst's large replies broke the leader's links

**How it showed.** On nodes of 448M, 300 connections asked for a program of 900 KB, or for long plans. The leader logged that frames
were dropped and that a link broke, which starts an epoch and so rewinds everybody's queries.

**Cause.** Replies shared a queue with heartbeats, and nothing bounded their bytes. A queue that overflows counts as a broken link.

**Fix.** A reply of over 16 KiB is dropped if 4 MiB already wait on its link, and that breaks nothing. The node repeats the call, as
for any lost message, so such a reply can be up to four seconds late for each drop.

**Test.** `SendQueueTest` and `TreeRouterTest.onlyALargeReplyMayBeShedAtEitherHop`.
