# In another language, a node did not know a refused connection

**Found by** an independent review of the design at 7143d708, and confirmed with `LANGUAGE=de`.

**Cause.** A refused connection tells a node at once that its peer's process has ended. Netty reports it as it does a timeout, but for the message, in which `Sockets.isRefusal` looked for "refused". The C library translates that message.
By reading, the peer's death was then noticed only by its silence.

**Fix.** With epoll, the node asks Netty for the message of that error number.

**Test.** `SocketsTest`, on a machine that has the C library's translations.
