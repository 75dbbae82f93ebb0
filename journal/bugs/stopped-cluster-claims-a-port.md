# A stopped local cluster gave its credentials to another cluster's clients

**Found by** a reproduction of another bug, once, on abf34d95. A load named five healthy nodes and their credentials, and the nodes' certificate was refused: "the certificate is not this cluster's".

**Wrong guess.** We expected a race between nodes that make the key. But `accrete init` makes it before any node starts.

**Cause.** `~/.accrete/ports` says which local cluster has each port, so that a command which is given only an address finds the token. If any one address was listed there, the command and Python took that cluster's credentials, even
if it was stopped and `ACCRETE_CREDENTIALS` named others. The reproduction draws its ports from the same range, and the machine had stopped clusters that tests had left. The run's own ports were not all logged, so this is inferred; the test gives the same message.
By reading, `cluster stop` would have acted on the wrong folder, and `init` and `recover` on the wrong credentials.

**Fix.** A stopped local cluster counts only if it has all of the addresses, and no credentials are named.

**What remains.** One bare address, with credentials in the default place, cannot be told from a stopped local cluster that has its port. Local clusters use ports from 20000 to 32000.

**Test.** `test_whereabouts.py`, for the command and for Python.
