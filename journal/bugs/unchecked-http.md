# Without TLS, a flipped bit could drop another data set or deliver another query's rows

**How it showed.** One bit was flipped between the Python client and a node. In a request's target, `drop("run2")` dropped `run3`. In the reply to a submission, the client followed another query, and returned its rows with a digest that matched.

**Cause.** [Only a request's body had a checksum](unchecked-frames.md). A digest covers an answer's rows, but not the id by which they were asked for. Plain HTTP is served only on loopback, so this takes a faulty relay or tunnel, or bad memory.

**Fix.** The command and Python send `Accrete-Checksum` with each plain request, over its method, target and length. On a mismatch the node closes the connection, and the client sends the request again. Every reply has the same header, over its status and body, and those clients take a wrong or missing one for a broken connection (`HttpChecksum`). It costs a CRC-32 of each reply. Other programs may leave it out. [The console](console-unchecked-http.md) came later.

**Test.** `DamagedHttpTest` and `test_damage.py`. The impostors of `AccessTest` and `test_connection.py` now send a right checksum, so that it is still their proof that gives them away.
