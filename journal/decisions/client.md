# A client that no single node can hold up

The headline number ends when the client has the answer, and the machine that is lost may be the one
that the client is talking to.

## Timeouts or a second request

A timeout has to be longer than the slowest honest answer, and all of it is lost when a node goes
silent. Since every request takes effect once, the client instead leaves the first attempt running and
starts another at the next node after 0.4 s (`client/Call`). `wait` asks to be held only briefly, and
moves on after twice that: 0.12 s while the query is young, and up to 0.5 s later or when replies come late. It was 0.5 s throughout until
the cluster itself recovered sooner than that. With the client's node stopped during a query of half a second, the
command ended 0.06 to 0.18 s after the query did, and 0.12 to 0.25 s before (five runs each, on a busy machine).

A second copy of a load's block or task would double the work of a cluster that is merely busy, so for
those the client first asks the same node for something cheap, and moves on only if that goes unanswered
too. Timeouts were not built for comparison.

That was not enough on 24 starved machines. The cheap question needs the leader, whose answers took over 1.5 s, so
two in three of a load's tasks were started again elsewhere, which made the leader slower still. Every wait now grows
with how late the cluster's last few answers were, by up to 6 s (`Roster.slack`).

Seen with the leader, which was also the client's node, stopped by SIGSTOP during components over 40
million edges: the cluster reported 9.4 s, and the command took 10.5 s, with its start-up and 1.3 million
rows fetched.

## Start-up

All figures are for `accrete status`, as means of 8 to 12 runs on a shared 32-core machine with a load
average of 27 to 87, so they are slow and only large differences mean anything.

| | seconds |
| --- | --- |
| first version | 1.41 |
| with the JDK's ahead-of-time cache | 1.00 |
| platform threads instead of virtual ones, no cache | 0.66 to 0.84 |
| both (kept) | 0.39 to 0.57 |
| a classic class-data archive instead | 0.51 to 0.55 |
| the cache without class linking, or made without verification | 0.47, 0.47 (against 0.47) |

The wrong guess was that class loading was nearly all of it. With the cache, the last class loaded at
0.41 s and the process ended at about 0.9 s. A virtual thread that reads a socket starts a poller that
sits in native code, and the JVM waits for such threads before it exits. For the same reason an abandoned
attempt now has its socket closed, rather than being left to wait.

What remains is about 0.1 s of JVM, 0.2 s of picocli, whose Java 5 class files the cache refuses, and 0.2 s
of Jackson and the requests. A parser and a JSON reader of our own might halve it; they did not seem worth
their lines.

The cache is recorded from a rehearsal of a node and the common commands, once for each build. It holds
no method profiles, because those of a toy query could mislead the compiler in a node; that was not
measured.

## Local clusters

Ports come from below the range that systems lend to outgoing connections, since a node must get its old
port back when it restarts. Every local cluster has a secret of its own. One secret for each user would
have been simpler, but then a stale folder whose ports had gone to a newer cluster would quietly talk to
that one.
