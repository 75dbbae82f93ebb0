# A node of 0.1.0 was refused, and logged no reason

**How it showed.** It dialled upgraded nodes for ever, with nothing in its log. They logged "it is not a node of this version" many times a second, without its name.

**Cause.** The handshake has changed. The listener closed the connection at the first four bytes, so it never learnt whom to greet. A node of 0.1.0 reads no answers, and logs a reason only when it is dialled.

**Fix.** The listener reads the old greeting. If that has the cluster's secret, the listener logs both builds once, and dials the old node, which logs "it is not a node of this version".
The old node's clients still get no reason: only its own code could give one.

**Test.** `TcpTransportTest.aNodeOfTheFirstReleaseIsNamedAndGreetedIfItHasTheSecret`.
