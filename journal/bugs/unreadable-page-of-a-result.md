# A page of rows that could not be read was not reported as damage

**Found by** a tester of `d16884d6`, by reading. It was shown in a test, and not on real processes.

**How it showed.** When a mapped table could not be read for a fetch or a backup, the error passed through the request and ended its connection. Nobody suspected the file, so the next request would meet it again.

**Cause.** The JVM reports such a page with an `InternalError`, and `PartRowReader` knew only of wrong checksums.

**Fix.** Both now have the file checked, and the rows read again. Unlike [a worker](unreadable-page-ends-a-node.md), the reader shares no state that the error could leave half changed, and it discards what it had read.
An error that comes later, or comes again, still ends the connection, and the client then asks another node. Answering 500 instead would be final.

**Cost.** None.

**Test.** `PartRowReaderTest`. It cuts a real mapping short, in a JVM that only interprets, since compiled code may throw the error late. A form that threw the error from a stub was weaker: it read no byte.
