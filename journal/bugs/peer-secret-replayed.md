# Whoever listened on a dead node's port could act as a node

**How it showed.** On loopback without TLS, a local user bound a dead node's port, recorded what a peer sent, replayed it to the
leader, and dropped a data set as the operator. The listener was also sent rows and log entries.

**Cause.** The dialler began with a constant that proved the secret, and the listener proved nothing.

**Fix.** `PeerHandshake` is a challenge and a response in each direction: HMAC-SHA256 over the sender's role, both addresses and
both nonces. The dialler sends no frame until the listener has proved the secret and is the node that was dialled, so a proof
cannot be relayed either. Each connection costs one more round trip. The peers' protocol has a new version, so all nodes must be
upgraded together, as for any new build.

**Test.** `TcpTransportTest.aRecordedHandshakeCannotBeReplayed` and `aListenerThatRelaysAnotherNodesProofIsSentNothing`. Two tests
there that play a peer by hand now shake hands first.
