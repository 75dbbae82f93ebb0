# The console seemed to show no marked snapshot

**How it showed.** Once, on starved cores, [the check from outside](../runs/checks-on-one-machine.md#the-check-of-52d317fb) saw no marked snapshot and no download.

**Cause.** A race in the checking script. It waited for "3 of 3 nodes up", and at once looked for the query's link, which the page draws one request later. Finding none, it went to
`#undefined`, stayed on the overview, and never asked for a snapshot. With the list of queries delayed by 0.7 s, the script fails in the same two clauses and passes the same two.
It then takes 96 s from the submission to the kill, against 99 s in the first run: 90 s are its four timeouts, one of them the wait for a button that only the query's page has.
The first run did not record its address, so that is the evidence.

**Fix.** None in the console. A script that waits for the link passes all four clauses under the same delay.

**Test.** `test_a_live_query_while_the_consoles_own_node_dies` waits for the link, and takes a snapshot.
