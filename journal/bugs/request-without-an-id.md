# A request with no id, held by a proxy, acts late

**How it showed.** A drop with no `request_id` was held back, repeated on another connection, and let through once its data set had
been loaded again. Each case ran four times. It never acted behind a cut link, whether or not the client had closed its connection,
nor behind a proxy that had dialled the node at once or that passed the close on. It always acted if the proxy dialled late and kept
the connection open.

**Cause.** In that case the node sees a fresh connection with the same bytes as a new drop, which it must obey.

**Fix.** A drop of a data set or a relation, or a submission with `replace`, is refused if it has no id, and the message says where to get one. A drop that would
fail anyway keeps its 403 or 404. The cost is compatibility: a script that did these over plain HTTP with no id must now send one. The command and Python always did.
Other changes may still go without an id, since a late copy of them destroys no data. The API's page says what it can do. For those the bug is left.

An empty id, as in `?request_id=$ID` after a failure to get one, at first passed for an id. Every later drop with it would have been answered 200, and dropped nothing. It now gets a 400, in any request.

Nothing gentler works. Take a script that drops, loads and drops again, and one that drops and loads while a proxy holds a copy of its drop. The cluster gets the same bytes at the same times. It must obey the last request in the first case, and must not in the second. Three ways round that were weighed:

- *Refuse only a drop whose text has been answered before.* That is safe, but the second run of any script that drops and then loads would fail. Release 0.1.0 asked for ids only on requests that create something.
- *Answer such a drop with a 503 once,* which only a living client repeats. But a client behind a stalled proxy leaves several copies there, and the second would pass for the repeat.
- *Redirect it to an address with an id.* Neither curl nor Python's `urllib` follows that by default, and curl would exit with 0 and have dropped nothing.

An id protects against a proxy for [as long as it is remembered](drop-repeated-much-later.md). A copy that a node holds is harmless for ever.

**Test.** `HeldUpRequestsTest` has the cases that a node can tell apart. `aDropWithNoIdThatAProxyHeldLeavesALaterLoadAlone` and the one after it have the rest.
`LateCopiesTest.aCopyWithNoIdDoesNothingOnceItsTextHasBeenAnswered` used to end with a drop that acted without an id. The test after it now checks that with a drop of views.
`HeldUpRequestsTest.anEmptyIdIsRefused` has the empty id. `LateCopiesTest.norDoesOneWithNoIdThatAProxyHeld` is expected to fail.

**Since then.** A drop, a replacement, a limit and a drain now need [a version](../decisions/versions.md) and no id, so none of them acts late. `LateCopiesTest.aCopyDoesNotPutBackALimitOrADrain` has the case that was expected to fail.
