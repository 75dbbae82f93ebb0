# What the engine is compared with

**The problem.** The planner turns one rule into very different plans depending on the data, and hand-written
cases visit few of them. We needed something that says how any program must end, and a supply of programs.

## The evaluator
It applies every rule to everything until nothing changes, on `BigInteger` and `BigDecimal`. It shares the
parser and the checker with the engine, and the reading and printing of numbers behind `to_string` and
`to_number`; a mistake in those would go unseen here.

An outside solver as the only oracle was considered and not built. Clingo has no floats, 32-bit integers and
no merged columns; DuckDB has no mutual recursion. So clingo checks the evaluator instead, on the part
that it can express: at least 500 random programs in each test run, with a `min` column translated to "every
value up to a cap, then the least". They have never disagreed. Wide integers, floats, text and faults are
checked only against about 30 answers worked out by hand.

**Faults** needed a definition that no join order can change. A literal that faults is set aside as if it
held, with any that needed its result, and the fault counts if the binding gets past all the rest. Only the
last round of a stratum counts, since it alone reads final values.

## The programs
They are written as text, so the parser and checker are exercised too. Termination is mostly by
construction (recursive heads take remainders, merged columns are capped), and the evaluator's step budget
throws out the rest. Nine in ten programs whose outputs are largely empty are thrown out as well. Of 10,000
drawn, 8% had to fail with a fault, the shallow ones had 28 rows of answer on average, and drawing one took 9 ms.

Random rules turned out to be poor at one thing: they recur for only a few steps, and derive most facts in
several ways, so a lost message seldom matters. Fourteen fixed recursions over random graphs fill that gap
(see [simulator.md](simulator.md)), and random strata are stacked on them.

The generator's first version wrote two things that the checker rightly refused: a negated `unsigned`, and
an outer variable as an aggregate's target, which makes it local.

## A second opinion
A throw-away evaluator was written in Python from `docs/reference/language.md` alone, with a generator of its own that prints as few brackets as the precedence allows. About 1,200 of its programs ran on
three real nodes, with the usual thresholds and with tiny ones, between appends, drops and clustered loads. They had all four types, extreme values, nested aggregates, witnesses, merged columns in recursion and the shapes that
the passes look for; a quarter had to fail. Five were refused because a group depended on its own aggregate. Three answers differed, and each time the Python was wrong. Two of those showed that the page did not say what a witness of two aggregates means, and it now does.
Eighty-eight expressions with hand-computed values also showed no defect. No test keeps any of this.

A third evaluator took what that one never generated: components with bases, overrides, nested instances and components as arguments; parameters that are set several times; and `;` and `!` nested three deep, with several heads and aggregates.
It tries every assignment over four values against the formula as written. It found [one wrong answer](../bugs/override-reaches-into-instances.md), and after the fix 3,000 programs agreed with their interpreted plans.
