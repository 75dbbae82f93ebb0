# Magic sets restricted a merged column

**Who found it.** A developer, while writing down the conditions under which `magic-sets` is sound.

**How it showed.** With `label(x, min c)` passed along edges, `found(x) :- start(c), label(x, c).` gave every vertex that a label of `start` reaches, and not those whose least label is in `start`.
The query was complete. Five rows are enough. The reader must use the label only in those two atoms, and the recursion must not have become the components operator.

**Cause.** `Demand.ofAnyStart` demanded any column that the recursion only passes on. The copy then merged just the demanded values, and never saw the better ones. `Demand.from` did leave merged columns out.

**Fix.** Only key columns are demanded. Such a program now derives the whole recursion.

**Test.** `NearMissesTest.aDemandForAMergedValue`. `PassConditionsTest` also finds it without the fix.
