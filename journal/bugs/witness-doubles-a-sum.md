# A witness inside a `sum` or `count` counted rows twice

**How it showed.** `sum m : { halo(h), best = max s : { link(h, s, m, _) } }` gave 200 for one solution of 100.

**Cause.** A witness is bound by repeating its aggregate's body. The variables of that copy became the enclosing aggregate's
own, and told its terms apart. The reference evaluator reads the same flattened rule.

**Fix.** They are left out of the enclosing aggregate's variables. It costs nothing.

**Test.** `once` in `CornersTest`, and `AggregatesAgreeTest`, whose random bodies evaluate themselves without the compiler.
