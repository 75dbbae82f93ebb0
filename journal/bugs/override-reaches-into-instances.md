# `.override` took out the rules of an instance inside the base

**How it showed.** Two of 300 random programs with components had fewer rows than [a second evaluator](../decisions/reference-evaluator.md#a-second-opinion) gave. In each, a base component held an instance
that derived one of the base's relations, and a derived component overrode that relation. Soufflé's source shows that it keeps the instance's rules.

**Cause.** The base was expanded first, with its instances, and the override then removed every rule with that head.

**Fix.** `ComponentExpansion` remembers which statements came from an instance, and an override leaves those alone. It costs nothing.

**Test.** The last program of `accepted/components.dl`, in `CompilerTest`.
