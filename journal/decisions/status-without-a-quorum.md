# The status without a quorum

Every request waited 12 seconds for a leader. Prometheus gives up after 10, so it never saw `accrete_cluster_answers 0`, and `cluster status` took 20 seconds to name nobody.

A shorter timeout would refuse a leader that is merely slow, as it is on starved cores. Heartbeats cannot tell the two apart either, since a parent in the tree goes on sending them without a leader.
So a node that has waited 100 ms asks the coordinators whether they vote and lead (`RollCall`). If one leads, it goes on waiting. If too few have answered after 150 ms it asks the workers too,
which would otherwise dial hundreds of links at each election. After 550 ms it names whoever is silent. With 700 ms, and three of five nodes stopped, `/metrics` took 0.8 s and `cluster status` 1.9, which left too little margin.

The reply is a 503, and not a status with a flag, because clients and scripts take a 200 to mean that the cluster works. Only `cluster status` and the console stop retrying at it.

**Lost data.** The nodes already reported the tables of which they could find no copy, but only a stalled query showed that. The status, the listing of data sets and the metrics now do.
A node looks for at most 1,024 missing parts at once, newest first, so after a very large loss older relations may be named only once the newer ones are dropped.

**systemd.** A busy port and a late mount gave exit code 2, after which the unit did not restart the node. Another exit code for those two would have missed credentials on a late mount, and a name that
does not resolve yet. The unit now restarts after any exit. The price is that a node with bad settings is started again every second. Only the unit's text is tested.
