# A listener on a dead node's port could forge answers, and take tokens and requests

**How it showed.** It was a documented limit of loopback without TLS. Such a listener could forge rows, end a command with a false 401, and
take the tokens of curl and Prometheus. After the first fix it was still sent the command's and Python's programs and rows.

**Cause.** A client proved itself to the node, but the node proved nothing.

**First fix.** Each request carried a challenge, and the reply an HMAC of it and of the address, under the whole token, which only nodes
can work out. A node signs its refusal of a revoked or expired token too. The command and Python believe an unsigned 401 only if the
token has never worked, and every address says so or is closed. The console believes one after it has tried every node. So while a
node is silent, a wrong token is reported only at the timeout.

This entry then said that nothing could be done for curl: it sends its token before it has heard anything, and the thief sends the same
bytes to a live node, which must take both or neither. That is true, and the answer is to take neither.

## The options

| | for | against |
| --- | --- | --- |
| TLS for every client | One mechanism. Bound tokens, proofs and checksums could go | The local console would open with a certificate warning, so it needs all three anyway. Commands start later (below) |
| Tokens that one running node accepts, made for curl | No certificate | Prometheus would need a new token at each restart of each node. The listener still gets curl's programs, and can forge its answers |
| Take a whole token from a connection of the node's own user, by the kernel's tables | Old scripts would keep working | No fix at all: the thief binds the stolen token, or sends it over TLS |
| **TLS for curl and Prometheus, and a challenge on each connection for our own clients** | Nothing usable reaches the listener, and the console has no warning | Scripts that sent a token over `http://` must change |

The second and third were rejected on paper. For the first, `accrete datasets` was timed six times in turns against one node, on a
busy machine, in milliseconds:

| | runs | median |
| --- | --- | --- |
| before, plain | 478, 463, 402, 392, 499, 579 | 470 |
| now, plain with a challenge | 435, 405, 449, 398, 524, 505 | 442 |
| now, TLS | 502, 469, 479, 555, 589, 759 | 529 |

TLS was slower in every turn, by about 0.08 s, which is less than the 0.3 s that we expected. The challenge costs nothing that shows.

## What was built

- **A node refuses a whole token without TLS,** unless it has `--insecure-plaintext`. The refusal does not protect a token that has been
  sent, since a thief can bind it. It makes a script that would leak fail on its first day, while the node is alive, with the remedy in the message.
- **Every lasting local cluster has a key,** and its nodes take TLS and plain HTTP at one port. Loading the key slows a node's start:
  `cluster start` of one node took 2.97, 3.29 and 2.80 s without it, and 3.68, 3.20 and 3.14 s with it. The clusters of `run` and `demo` have none.
- **The command and Python send nothing until the connection has been challenged.** `GET /health` carries the challenge, and a token that is
  bound to an empty nonce, which no route takes. The reply has the proof and the nonce, so this is one round trip for each connection.
  The challenge on each request went, and so did the clients' caches of bound tokens and their second try after a 401.
- **The Java client speaks HTTP on a socket of its own.** A check before the request is worthless with `HttpURLConnection`: when a kept
  connection has died it connects again without saying so, and that is exactly when the port may have changed hands. It has no socket factory for plain HTTP.
- **The API's example gives curl its token through a pipe.** As an argument, any user could read it with `ps`.
- **The console** at first challenged a node just before it sent a body, and stored only the token that was bound to its own node.

## The console

That left the console open. A browser chooses its own connections, so a port that changed hands between the console's challenge and its request got that
request, and reads named data sets and queries unchallenged. After a reload the listener served the page itself, which could read the draft or ask for a token.
By reading, it could also have left a service worker behind, to take the code of a later, genuine link.

Nothing that a page does can help once the impostor serves the page. These were weighed on paper:

| | against |
| --- | --- |
| TLS by default | The user accepts a warning for the real certificate, and the impostor's warning looks the same. |
| A service worker that keeps the real page | The browser asks the port for a newer worker at each visit. |
| A secret host name under `.localhost` | A reload tells it to the impostor. |
| An encrypted draft, and no field for a token | A false editor still gets what is typed into it. |

**The fix** takes the page off the port.

- `accrete console` and Python fetch the console as one file, over their challenged connection, and save it in `~/.accrete/console`. The link is a `file:` address.
- Over plain loopback a node serves only a notice, with no script and no field. Its own links use `https://`, for a browser on another machine.
- The page encrypts each request's target and body with a key that follows from the token. This replaced its challenge before a body, and the exchange of a stored bound token.
- A link's code is signed with its token. Otherwise an impostor could answer the link with a token of its own, and so choose the key. The first draft of this fix had that hole.

**The cost.** A browser behind a tunnel, or one that may not read hidden folders, now meets a certificate warning, and is only as safe as its user's check of that certificate.
A notebook cannot open a `file:` link by a click, so it must be pasted. Only Chromium was tried.

**Test.** `AccessTest` (`aTokenThatCurlSendsToADeadNodesPortIsGoodNowhere`, `whoeverTakesOverANodesPortIsSentNoRequest` and the impostor's tests),
`test_connection.py`, `AuthenticatorTest` for an expired token, and `test_console_impostor.py`, in which a mock takes the port of a killed node, for the console.
