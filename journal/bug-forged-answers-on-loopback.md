# A listener on a dead node's port could forge answers

**How it showed.** It was a documented limit of loopback without TLS. Such a listener could also take the tokens of curl and
Prometheus.

**Cause.** A client proved itself to the node, but the node proved nothing.

**Fix.** Each request carries a challenge, and the reply an HMAC of it and of the address, under the whole token, which only nodes
can work out. The command, Python and the console believe no other reply, except a 401. The listener still sees what is sent to
it. A program that sends its token as a plain bearer cannot be protected by anything that a node does, short of refusing all such
programs, so that was not tried: `--tls` is the remedy.

**Test.** `AccessTest.anImpostorIsNeitherSentTheTokenNorBelieved` and `test_connection.py`.
`AccessTest.aTokenThatCurlSendsToADeadNodesPortIsGoodNowhere` is expected to fail.
