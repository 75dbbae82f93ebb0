# Visible loads

**Problem.** At `4719ff91` a load of 18 minutes could be seen only from the terminal that ran it. The console said "Nothing is running or waiting", and called the data set unknown.
The leader kept no time for a load, so nothing could say where that time went.

**Decision.** The leader keeps a small `LoadHistory` beside each load, and anyone with a token can read it, as with queries. The options below were judged by argument, and only the chosen ones were built.

| question | chosen | rejected |
| --- | --- | --- |
| Who knows how much is stored? | The client, which reports a fraction at most once a second, on a thread of its own. The leader keeps it in memory. A load of under a second sends nothing. | A total at the start: files of text have no known number of rows, and a task makes any number of blocks. A fraction on each block: it would pass through every layer of the hot path. |
| Where are the times kept? | In an entry that only coordinators have, written in the commit that changes the phase. | In `LoadEntry`, which goes to every node at each change. In the leader's memory, which an election loses. |
| How is the phase found? | Each step of the leader derives it from the load and its passes. | A call at each transition: a lost part or a failed pass also changes the phase, and each would need one. |
| What does a pass wait for? | A maker declares "input" until it has all its rows, and "copy" until its part is durable or it is cancelled. | One cause for the whole phase, which cannot tell a slow source from a slow holder. |

**A trap.** Reading a load's status used to count as a sign of its client. With the console open on it, an abandoned load would never have expired. Watching now touches nothing, and
the list says when a client is silent.

**Seen.** `accrete generate deep-forest --rows 20M`, on three new nodes of one thread that shared two busy cores with a browser. Another client saw 13 values of progress while blocks were stored,
and 25 in clustering. The figures show the instrument, and are no benchmark:

| phase | seconds | computing | sending | disk | upkeep | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| storing blocks | 17.8 | 18% | 5% | 1% | 36% | 39% | 1% |
| clustering | 17.9 | 11% | 8% | 8% | 36% | 36% | 0% |
| copying | 0.2 | 2% | 8% | 8% | 48% | 30% | 4% |

**A wrong guess.** A first test expected computing to exceed half of upkeep while a new node clustered 4 million rows. It was 28% against 69%. The test now counts the processor time of one thread with a pass's name.

**Not done.** Failed loads are not listed, a load's recovery has no estimate of the seconds that it cost, and copying has no fraction.
