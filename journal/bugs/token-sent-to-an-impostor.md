# Clients sent the whole token to an impostor

**How it showed.** A listener on a dead node's port answered with a status that named `0.0.0.0:PORT` as a node. The command sent
the token there in plain text, even for a cluster with `--tls`. Python and the console had the same rule.

**Cause.** Tokens were bound only for addresses that looked like loopback. For loopback addresses, the command tried plain text
before TLS.

**Fix.** Without TLS, the command and Python bind the token for every address, and send it to the very IP address that it is bound
to. The console asks no node at which it cannot bind. With a certificate at hand, neither client tries plain text unless the
address says `http://`; so that this always works, a node on loopback that has a key also takes TLS. The cost falls on
`--insecure-plaintext`: clients cannot reach it through address translation, and its console does not move to another node.

**Test.** `AccessTest.anImpostorIsNeitherSentTheTokenNorBelieved`, `OptionalTlsTest`, `test_connection.py`, and
`test_the_token_goes_to_no_other_machine_in_plain_text` in `test_console.py`.
