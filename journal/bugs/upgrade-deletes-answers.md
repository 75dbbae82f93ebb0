# An upgrade deleted answers

Found by the tester of the operator's tools.

**How it showed.** Three nodes of 0.1.0 held 184 answers, which filled their budget. Twenty seconds after the upgrade they held 169, though nobody had run a query.

**Cause.** This build charges the same entries 10 to 15% more, and the leader at once deleted what was over half of the coordinators' budget.

**Fix.** A leader keeps the ended queries that it finds, up to five eighths of the budget. New ones push out old ones as before, and the allowance shrinks back to half as answers go.
Until then, running queries have up to an eighth of the budget less.

A tester of that fix still lost a quarter of the answers, with wide outputs or a Greek letter in the program, which are charged up to twice as much. So nothing is now deleted until a query runs or a request needs room.
That first work can still push out many answers at once: the budget bounds the heap, and the old figures were too low.

**Since then.** An answer that is pushed out is [archived](answers-vanish-early.md), so none is deleted within its week.

**Tests.** `StateSizeTest.aLeaderKeepsTheAnswersThatItFindsALittleOverTheirBudget` and `itKeepsEvenMoreUntilSomebodyNeedsTheRoom`.
