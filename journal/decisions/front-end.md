# The front end: a hand-written parser, and where we follow Soufflé

## Parser

Programs come from analysts over the network, and every error has to say what to do. Two options were
weighed; only the second was built.

- **ANTLR.** A grammar is short to read, but its errors are lists of expected tokens, a remedy for each
  would need error productions or a listener that inspects the parser's state, and it has no depth limit.
- **Recursive descent.** Each `expect` carries its own remedy, and each unsupported feature is named at
  the one token that reveals it. Depth is counted in one method.

The grammar has two ambiguities: `(x + 1) < y` against `(a(x); b(x))`, and `min(a, b)` against
`min (a) : { ... }`. Backtracking would be exponential on nested brackets, so brackets are paired in one
pass beforehand and the parser looks past them.

A depth counter is not enough: `1 + 1 + ...` is parsed by a loop, and still builds a tree that later
passes recurse down. The tree's height is checked as well. `;` and witnesses multiply a rule, so they have
a budget. 40,000 mutated programs and the nesting and expansion cases run in about 5 seconds and have
found no crash.

## Patterns

`java.util.regex` backtracks, and overflows its stack on long texts. RE2/J matches in linear time, but
compiles `x{n}` as n copies, so `((a{999}){999}){999}` would ask for a billion states. Patterns are
sized before they are compiled.

## Semantics that needed a decision

Soufflé was not available to run. What it does is taken from its source, and for the third row from memory.

| question | chosen | why |
| --- | --- | --- |
| `to_unsigned(-1)` | overflow | Soufflé keeps the bits. That is a silent wrap, and it does not preserve order, so `to_unsigned(n)` of a count could not have been allowed in a recursion |
| `_` in a `sum` over several atoms | tells no rows apart, as in Soufflé | Soufflé names `_` only for `count` when it materialises a body, so adding an atom makes equal values collapse. We first took that for an accident and differed; but programs must carry over unchanged. This is from its source: we could not run it. Since [made an error](sums-and-merged-rows.md) |
| a name in both the aggregated value and the outer rule | local, as in Soufflé | `x = min x : { a(x) }` is a common way to write it |
| witnesses | expanded in the checker | repeating the aggregate's body outside it takes a few lines, and the planner never sees them |
| `d * w` in a recursion | only if `w` provably is not negative | one negative weight would make the answer depend on the schedule; `max(w, 0)` is the way to say so |
