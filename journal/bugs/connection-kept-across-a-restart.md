# An impostor kept a connection, and relayed it to the restarted node

**How it showed.** Found by attacking [the handshake](peer-secret-replayed.md). On loopback without TLS, a listener on a dead
node's port accepts a connection, lets go of the port, and waits for the node to start again. The new node then answered the hello
that the listener passed on. By reading, the listener could so act as the peer, or be sent a client's token for the new process.

**Cause.** Proofs name the node and its address, and both were now right. Nothing ties a proof to one TCP connection.

**Fix.** A node that takes a loopback port without TLS first looks in the kernel's tables for connections to that port which another
process holds (`ForeignConnections`). It answers nobody until they have ended, and gives up after 20 seconds. Putting the dialler's
port into the proof would protect no client, since browsers and the JDK do not tell it. Only Linux has these tables, so where
they cannot be read a node now refuses to start without `--tls`.

**Test.** `TcpTransportTest.aNodeAnswersNobodyWhileAnImpostorHoldsAConnectionToItsPort` and `ForeignConnectionsTest`.
