# One port for peers, consensus and HTTP

`node --listen HOST:PORT` gives a node one address, and three kinds of traffic need it. The transport
looks at a connection's first byte, after TLS: a peer's goes to the frame reader, anything else to HTTP.

**Consensus** rides on the peers' links, through Ratis's interface for pluggable RPC, in place of its gRPC
or Netty transports, which were not tried. They would each need a second port and their own TLS set-up.
Our own also tells Ratis's watcher of a broken link at once, and is the place where votes can be counted
by stricter rules ([coordinators](coordinators.md)).

**HTTP** is Netty's codec with a thread for each connection, not a framework, since a framework wants a
port of its own. The threads are platform threads: the same handlers parse files and generate rows for
seconds, and virtual threads are not pre-empted, so a health check would wait behind them.

**Loads on the nodes are driven by the client.** A node cuts a source into tasks that describe their rows
completely, and the client hands them out. A driver on a node would have been one more thing that can be
lost, and the client already repeats requests elsewhere. Generating and storing 50 million edges on four
nodes of two threads took 2.4 s.

**Results come in pages**, not as a stream, so that memory is bounded and a retry costs one page. A node
reads a page's rows from the node that holds them, or each would end up copying every part. Fetching 30
million rows into 1.3 GB of text took 3.3 s, with TLS.

**One certificate** serves the whole cluster and is pinned by everyone, so adding a machine issues
nothing. Tokens are signed with the cluster's secret, so checking one needs no leader. The cost of both
is that nothing can be revoked singly.

**A node does not exit when its heap runs out in a request.** It first did. Fuzzing showed that a damaged
HDF5 file can make the reader ask for 2 GB at once, and a client that repeats its request would have taken
down every node in turn. Any other thread that runs out still ends the process.

## What TLS costs

`bin/benchmark --rows 30M --seed 5 --nodes 4 --threads 2 --memory 2G --loss none`, without and with
`--tls`, alternately. Seconds, as the median of three with indexes kept. The machine's 32 cores were
shared, and its load rose throughout.

| | load at the start | lineage | components | shortest paths | geometric mean | first runs' mean |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 44 | 2.68 | 0.92 | 0.72 | 1.21 | 5.37 |
| TLS | 56 | 3.76 | 0.61 | 0.61 | 1.12 | 6.13 |
| plain | 68 | 3.60 | 0.77 | 0.80 | 1.30 | 6.04 |
| TLS | 81 | 5.79 | 0.86 | 0.62 | 1.46 | 7.42 |

For components and shortest paths the cost is lost in the noise. Lineage, which is a long chain of small
messages, was 40% and 61% slower, but each TLS run also met a busier machine than the run before it. These
runs used the JDK's TLS, which BoringSSL has since replaced; [performance-runs.md](../runs/performance-runs.md)
has later figures.
