# A listener on a dead node's port could forge answers

**How it showed.** It was a documented limit of loopback without TLS. Such a listener could also end a command with a false 401, and
take the tokens of curl and Prometheus.

**Cause.** A client proved itself to the node, but the node proved nothing.

**Fix.** Each request carries a challenge, and the reply an HMAC of it and of the address, under the whole token, which only nodes
can work out. A node signs its refusal of a revoked or expired token too. The command and Python believe an unsigned 401 only if the
token has never worked, and every address says so or is closed. The console believes one after it has tried every node. So while a
node is silent, a wrong token is reported only at the timeout. The listener still sees what is sent to it.

**What cannot be fixed.** curl sends its token before it has heard anything, and the thief then sends the very same bytes to a live
node. The node must take both or neither. To take neither would end the documented use of curl and Prometheus without TLS, so
`--tls` is the remedy.

**Test.** `AccessTest.anImpostorIsNeitherSentTheTokenNorBelieved`, `anImpostorsRefusalIsNotBelievedButTheClustersIs` and
`test_connection.py`; `AuthenticatorTest` for an expired token, and `test_console.py` for the console. The tests of a forged 401 each fail with their part of the fix taken out.
`AccessTest.aTokenThatCurlSendsToADeadNodesPortIsGoodNowhere` is expected to fail.
