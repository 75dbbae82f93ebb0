# An `.input` of a stored relation was ignored

**How it showed.** `.input r .input r(dataset="box", relation="q")` read only `q`, and `.input r(relation="q")` read `r`.

**Cause.** An input that names a data set takes the place of the plain ones, which is how the linker and a program redirect
an included file. `relation` was looked at only beside `dataset`.

**Fix.** Both are refused, with the remedy. Redirecting the input of another file or of a component stays, and is now
documented.

**Test.** `refused/composition.dl`, and `LinkerTest.anInstancesInputCanBeRedirectedInItsComponentsFile`.
