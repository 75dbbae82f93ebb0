# A request with no id, held by a proxy, acts late

**How it showed.** A drop with no `request_id` was held back, repeated on another connection, and let through once its data set had
been loaded again. Each case ran four times. It never acted behind a cut link, whether or not the client had closed its connection,
nor behind a proxy that had dialled the node at once or that passed the close on. It always acted if the proxy dialled late and kept
the connection open.

**Cause.** In that case the node sees a fresh connection with the same bytes as a new drop, which it must obey.

**No fix is possible,** short of refusing every change that has no id, which would break the documented API and any script that uses it. The command, Python and the console always send one. The
API's page now names this case.

**Test.** `HeldUpRequestsTest` has the cases that a node can tell apart. `aDropWithNoIdThatAProxyHeldLeavesALaterLoadAlone` is expected to fail.
