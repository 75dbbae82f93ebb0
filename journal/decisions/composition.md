# Composing programs: link to one text, and check assumptions with relations

The analyst's day was blocked by the language as much as by the engine. A library program could not be
extended without copying it, `lineage`'s threshold was a constant in its text, and every stored relation
had to be declared again by hand, which is how columns came to be swapped unnoticed.

## Where includes, parameters and stored relations are resolved

A program is compiled by the node that takes the request, by the leader, by each later leader, and by any
node that serves the answer. All must get the same program.

| option | for | against |
| --- | --- | --- |
| Keep the files, the parameters and the schemas as fields of the query | the text stays as written | three more fields in the log, and in every message that carries a program; a library that changes with an upgrade changes a running query |
| Resolve in the client | nothing new on the server | Java, Python and the console would each need a parser |
| **Link on the node, into one text with `#line` markers** | a program stays one string everywhere; errors still cite the user's files; the text records what was really run | `GET /queries/ID/program` shows the linked text |

Only the third was built. The linker lists the data sets only if the program leaves something undeclared
or reads several, so an ordinary submission costs no further round trip. The leader checks the schemas
again when it binds the tables, so a relation that is replaced between the two is refused, not misread.

The same choice kept several data sets out of the replicated state: the linker writes
`.input halo(dataset="b")`, and the query's record still has one default data set. The cost is that
`queries` shows only the first.

## Smaller decisions

| question | chosen | why |
| --- | --- | --- |
| how a parameter is spelled | `$name` | a bare name would silently capture a variable in a program that includes the library |
| how one program feeds the next | two files may declare a relation, and one that derives it cancels the other's `.input` | cancelling any `.input` of a derived relation would change Soufflé programs that add rules to an input; Soufflé refuses a second declaration, so this form is free |
| how assumptions are checked | `.error` becomes a relation that must be empty | no new operator, and the reference evaluator checks it like any rule. The example row comes from the table's sample, which holds symbols only as hashes, so a message cannot show one. Building the message with `cat` would intern a symbol for each of perhaps 10^8 offending rows |
| declared columns that differ from the stored ones | refuse a name that is stored at another position; allow other names | matching by name would make `edge(to, from)` mean something else over files than over a data set; refusing every difference would stop the library from reading `edge(src, dst)` |
| a float `range` whose step is lost in rounding | the query fails | stepping to the next float is also well defined, but the language fails wherever arithmetic cannot give what was asked. The check is an operator on the range's end, so the planner treats it like a division, and failure does not depend on the plan |
| `log10`, `sin` and the rest | `StrictMath` | `Math` may differ between the interpreter, the JIT and processors, and a row derived twice with two values would be two rows |
| what counts as a cross product | atoms with no chain of variables between them, comparisons included | `total(t), halo(h, m)` is how a constant is used, so relations that cannot have two rows are exempt; a warning that is usually wrong is not read |
| Ctrl-C on `query` | says that the query goes on, and how to cancel it | a query outlives its client, and may have run for hours. In the shell, Ctrl-C cancels |
| which rule first produced nothing | from the row counts that stages already report | running the program again with every relation counted would be exact, but it turns off the rewrites that made the query affordable. Where the plan folded rules together, the note lists them all |

## Replacing under faults

One client replaced two relations together 296 times, while two others joined them 251 times and four
nodes (the leader in at least two cases) were killed and restarted, on four local processes. Every join saw both
relations from one replacement, and none older than the last that had been acknowledged. This was a single
run by hand. The suite has the same case with a change of leader, in `QueryingTest`.

## What went wrong

- `.only answer` was checked before a question's relation had been inferred, so no question worked in the
  shell. Only the test against a running cluster showed it.
- Components gave users dotted names, and the planner already called its helpers `reach.given` and
  `reach.joined0`. A relation `a` beside an instance `a` with a relation `given` got the wrong rows, in a
  query reported complete. Helpers now carry a character that no program can write, and the planner's
  random tests check every stage's names for it.
