# A misspelt option of an output was ignored

**How it showed.** Found by the tester of the clients. `header=true` wrote no header, and `columns="b:a"` wrote `a` and then `b`.

**Cause.** Only inputs had a list of options.

**Fix.** The compiler refuses any other option of an `.output`, before the query runs.

**Cost.** Options of Soufflé's that had no effect here, such as `attributeNames`, must be removed.

**Test.** `refused/declarations.dl` in `CompilerTest`.
