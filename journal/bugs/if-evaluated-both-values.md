# An `if` evaluated the aggregates and ranges that it did not choose

**Who found it.** An independent review of 7143d708.

**How it showed.** `if(n > 0, mean p : { ... }, 0)` lost each row whose group is empty, and the query was complete. A division by zero inside a `sum` or a `range` that was not chosen failed the query. The later parts of a compound test did the same.

**Cause.** `BodyFlattener` made every aggregate and range a condition of the rule, whatever enclosed it.

**Fix.** The test of such an `if` gets a variable, the guard. Where it is 0, a range has one value, and an aggregate gives zero without evaluating its body. With up to three aggregates that have guards or defaults, the planner splits the rule on each guard,
and plans the aggregate as before. With more, the guard joins the group and the missing groups are filled in, so the cases do not multiply.

We considered splitting the rule in the compiler, as `;` does. That doubles the rules for each `if`, and cannot work inside an aggregate.

**Cost.** A witness of an aggregate that may not be chosen is now refused, since it has no value there. A rule with a guarded aggregate that may fail always has its error check.
A recursive rule with more than three such aggregates may be evaluated in rounds.

**Test.** `ConditionalsTest`, whose answers are written out. The reference evaluator shares the flattener, so no differential test could see the bug. `PassConditionsTest` compares the plans of guarded aggregates with the reference.
