# Off loopback, a node made new credentials instead of refusing to start

**How it showed.** A node that was given no `--credentials`, and found none in the usual folder, made its own and listened on the
network. The guide says that it refuses. If the folder was only unmounted, the node also lost its record of the cluster that it
had founded.

**Cause.** `NodeCommand` made missing credentials wherever the node listened.

**Fix.** They are made only on loopback. Elsewhere the node exits with code 2, and names `accrete credentials`. Nodes that share a
home folder now need that command once.

**Test.** `WithoutClusterTest.mistakesAreExplained`, with `--listen 0.0.0.0:7`.
