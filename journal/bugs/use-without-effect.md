# `--use` was ignored beside an input that names a data set

**Found by** a tester of abf34d95.

**How it showed.** With `.input halo(dataset="old")`, `--use halo=new` was accepted, and the answer came from `old`. It was ignored for a relation that the program derives, too.

**Cause.** The linker asked only whether the program mentions the relation.

**Fix.** Both are refused, as any other `--use` without effect is. Letting the option win was not chosen, since a relation may have several such inputs, each with its own `relation`.

The first fix compared only the first such input, as a tester found.

**Cost.** A script that passes such an option must leave it out.

**Test.** `LinkerTest.aUseThatCouldHaveNoEffectIsRefused`.
