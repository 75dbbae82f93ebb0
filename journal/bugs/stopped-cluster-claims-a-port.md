# A stopped local cluster gave its credentials to another cluster's clients

**Found by** a reproduction of another bug, once, on abf34d95. A load named five healthy nodes and their credentials, and the nodes' certificate was refused: "the certificate is not this cluster's".

**Wrong guess.** We expected a race between nodes that make the key. But `accrete init` makes it before any node starts.

**Cause.** `~/.accrete/ports` says which local cluster has each port, so that a command which is given only an address finds the token. If any one address was listed there, the command and Python took that cluster's credentials, even
if it was stopped and `ACCRETE_CREDENTIALS` named others. The reproduction draws its ports from the same range, and the machine had stopped clusters that tests had left. The run's own ports were not all logged, so this is inferred; the test gives the same message.
By reading, `cluster stop` would have acted on the wrong folder, and `init` and `recover` on the wrong credentials.

**Fix.** A stopped local cluster counts only if it has all of the addresses, and no credentials are named.

**Second fix.** That left one bare address with credentials in the default place, and `init`, `node` and `recover`, which have no cluster to ask. `init` now never takes a local cluster's credentials.
If there are default credentials, a client passes over a stopped local cluster when something listens at the address. `node` and `recover` pass over it unless their `--data` lies in its folder.
Passing over every stopped cluster was simpler, but `recover` on a local node's folder would then have replaced the default credentials.
A tester found that we first missed `--data .` inside such a folder, and refused it.

**Cost.** One more connection, only in that case. A node of a local cluster that is started by hand looks like another cluster's, so a user who has default credentials must name the local ones.

**Test.** `test_whereabouts.py`, for the command and for Python.
