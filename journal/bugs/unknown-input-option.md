# A misspelt option of an input was ignored

**How it showed.** With `header=true` for `headers=true`, the header became a row. Of two columns with one name, the first was
taken.

**Cause.** The compiler left unknown keys to the readers, and they only looked for keys that they knew.

**Fix.** `InputFiles` refuses an unknown key, and `ColumnNames` a name that two columns have.

**Test.** `TextInputTest.anUnknownOptionIsRefused` and `aNameThatTwoColumnsHaveIsRefused`.
