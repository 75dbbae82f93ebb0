# The command hung when one connection died silently

**How it showed.** Found by the tester of the clients. A node's end of one connection was closed during a load, and the client was not
told. The command neither repeated the request nor gave up.

**Cause.** `HedgedCall` leaves costly work with a node for as long as that node answers probes. The probes travel on other connections.

**Fix.** The request is sent to that node again after 60 s, and then at intervals that double. The original goes on, and the first answer
wins. TCP's keep-alive, which Python uses, cannot be set on the JDK's plain HTTP connections.

**Cost.** Such a fault costs a minute. A request that really takes over a minute is worked on twice, and one of over three minutes three times.

**Test.** `HedgedCallTest.repeatsCostlyWorkWhoseConnectionDiedWhileItsNodeLives`.
