# A stranger ended nodes with pipelined headers

**How it showed.** With no token, 45 connections that each sent 40 requests of 2,000 tiny headers, and read nothing, ran a node
out of heap.

**Cause.** All that one read of 256 KiB decoded to, about 7 MB, was queued on each of 512 connections.

**Fix.** A request may have 100 headers, of which the queue keeps only the few values that are used (`RequestHeaders`). A
connection may have 64 requests waiting. A read brings 16 KiB, except of a body for which heap has been reserved (`ReadLimit`). A
connection thus holds some tens of KiB of requests, with a token or without.

**Test.** `HeldUpRequestsTest.aRequestOfThousandsOfHeadersClosesItsConnection` and
`BlockingRequestReaderTest.requestsCannotPileUpUnread`.
