# Why a fact holds

## The problem

A cosmologist who finds an odd ancestor had to work back through the rules by hand, a query for each step. We wanted a derivation down to
input rows that is never circular, that survives faults, and that costs nothing to queries that do not ask.

## The options

| option | verdict |
| --- | --- |
| Record a rule and a height with every fact, as Soufflé does | Not built. Every query would pay two columns, or would have to be run again with a flag. The optimiser's rewrites would also leave the facts in terms that nobody wrote. |
| Walk back by one lookup for each step | Not built. A chain of 900 steps is 900 queries or more, intermediate relations are not kept, and nothing stops a walk from going round a cycle. |
| Output every instance that could support the fact, and choose in Java | Not built. For a component's label those instances are the whole component. |
| Rewrite the source program into a query that finds those instances, gives them heights, chooses one for each row and outputs only the chosen path | Chosen. The engine is unchanged, and faults, quotas and cancelling are those of any query. |

The node keeps nothing between requests. It names each of its queries after the client's request id, the explained query and its own text, so
any node that is asked again finds the finished ones, and goes on from there.

## What the first search missed

**Final values are not enough.** In "I come if two of my friends do", a friend who comes because of me raises my count from 2 to 3. With final
rows alone, every derivation of that count is circular. So a search that finds none is repeated with the round as a further key, for 8, 64, 512 rounds and
so on. That costs rounds times keys, so it is not the first try: lineage has a count in a recursion of over 3,000 hops, and did not need it.

**Non-linear closures are cubic.** For `r(x, z) :- r(x, y), r(y, z)` on a chain of 900, whose query takes 0.7 s, the instances under one fact took 201 s and 994 million joins.
The first search now requires all recursive premises but the first to be base rows, which alone brought that to 0.7 s. Programs that need two derived premises pay one query more.

**Choosing an instance takes two strata for each variable.** For a catalogue of 100 columns that would pass the limit on a program's tokens. Only six variables are
now used. Rows that tie in those are all followed, and the reader takes the first.

**Part of a body can fail where the whole does not.** For a missing row, each prefix of a body is evaluated, and a prefix may lack the guard of a division. The question
is then asked again of whole bodies. We first thought that binding the head could never fail, and a random program showed otherwise: it bound a divisor to 0.

**A witness inside another aggregate is refused.** The compiler repeats the inner body to bind the witness. Printed as source, that copy's variables would multiply the outer matches.

## What a second reader found

**Small outputs can make a huge derivation.** The node reserved heap by the rows that it read. But matches of an aggregate are output once for each group, and cited by
every step that has the group. A chain of 10,000 steps whose rule counted 1,000 rows needed ten million citations, and ended a node of 2 GB with an `OutOfMemoryError`.
A long rule or symbol is repeated in the same way. Each line is now reserved before it is kept, and a derivation that does not fit is sought again with one match of each count.
Sharing the citations between steps would not have helped, since the reply lists them for each.

**The names of the queries left out the query that is explained.** A client that used one request id for two queries with the same rules, but other facts, got the
first one's explanation for both. The command, the Python client and the console draw a new id for each question, so only other clients could meet this.

## What it costs

Single runs, on two nodes that shared three cores of a busy machine, so only the ratios mean much. The times of `why` include 0.8 s for starting the command.

| program | query | `why` |
| --- | --- | --- |
| `mergers` for one galaxy of a GADGET-4 run, 182 derived steps | 0.1 s | 1.6 s |
| `shortest-paths`, 2 million edges | 0.5 s | 2.6 s |
| `components`, the same graph | 1.7 s | 8.8 s |
| `sublink-trees`, the GADGET-4 run | 2.3 s | 11.6 s and 15.7 s |
| `lineage`, 2 million rows, 3,325 derived steps | 12.7 s | 39 s: one query whose derivation was too large, and one that follows one particle of each count |
| the same, a missing row | 12.7 s | 6.9 s and 12.2 s |

## How it is checked

`DerivationChecker` reads only an explanation's texts. It has the reference evaluator fire each step's rule on the cited rows alone, and tests every condition against
the true model. `DerivationsTest` runs it on random programs, and shows that it refuses forged steps.
