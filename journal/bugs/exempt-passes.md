# Some passes were trusted not to hide errors

**How it showed.** By reading. When a pass changes a clause that may fail, its rule is checked as written. Eight passes were exempt for as long as the
rule kept any clause at all, on the strength of a one-line comment each. One of them [had been wrong](error-hidden-by-an-unused-column.md).

**Cause.** The check reads the relations as they are written. Without the exemption, `?- ancestor(42, a), halo(id: a, mass: m), dex = log10(m).` would derive
every halo's ancestors just to look for errors. Leaving such rules alone would cost the same. So the exemptions were narrowed and proved, and not all removed.

**Fix.** `push-down-filters` changes no clause that may fail, and has lost its exemption. For the other seven, `Optimizer` now verifies that each operation
that can fail is still in a clause that will be evaluated, under its rule's number. If one is not, the rule is checked. What remains to be shown is that such a
clause keeps its *failing bindings*: those that match every atom, and pass every condition that can be computed. The engine meets each of those in any join order. No recorded plan changed.

| pass | why a failing binding is kept |
| --- | --- |
| `normalize` | It only merges variables that must be equal, and removes goals. Two variables are merged by an equality between them, or by one definition that cannot fail, and a failing binding satisfies either. Removing a goal loses no binding. The clauses of a symmetric relation only get another head. |
| `remove-constant-columns` | The bounds prove that every row has the constant. So `r(k, x)` holds exactly when `narrowed(x), k = c` does, and `k = c` cannot fail. A negation is changed only if the body already has `k = c`. |
| `inline-relations` | Outside a recursion, it inlines only a set whose clauses cannot fail. Each row that the reader matched is then a binding of one of those bodies, and the reader has a copy for each. A `min` or `max` relation goes only into a reader that passes its value to the head, and its keys stay the same. Within a recursion, each final row of a merged relation is derived from final rows, so the same holds. A relation that may fail is inlined only into readers that are a single atom with distinct variables. Those add no condition, and take its rule's number. |
| `drop-restated-groups` | Added later. The aggregate's body cannot fail, and the goals that go are that body, with variables of their own. They hold exactly for the groups that the aggregate's relation has. So the clause that matches that relation keeps every binding, and the one that negates it had none. |
| `isolate-existence-tests` | The part that moves cannot fail and shares no variable with the rest. A failing binding satisfies it, so the relation that replaces it holds. |
| `linearize-closures` | It changes the body of one clause, which has no operation that can fail. The others stay as they are, or only get another head, and still read the whole closure. The one exception only swaps columns. |
| `magic-sets` | It restricts no stratum that may fail. The demand of a reader that may fail is made of its atoms and of goals that cannot fail, all of which a failing binding satisfies. The copy therefore has exactly the original's rows for that binding's values, whether it is matched or negated. If the demand reads the reader's own recursion, that holds at the fixpoint. |
| `remove-unused-columns` | It narrows no relation that may fail. A column that any goal reads is kept, so projecting a set loses no binding of those goals. Projecting a merged relation loses values, and is done only if no clause that may fail reads the value, or if the reader only passes it to its head. An implied atom is only removed. |

**Test.** `InjectedErrorsTest` gives each exempt pass programs that it rewrites. It plants an error at each variable and value in turn, in five forms, and compares
with the reference evaluator. It also requires that some of those errors were met with no check, and that every exempt pass has programs. It found no hidden error,
and fails if `magic-sets` is allowed to restrict a stratum that may fail. Merged values within a recursion cannot be tested so, and are left to `PlannedErrorsTest.inAValueThatIsNotTheBestOverAnUnusedColumn`.
