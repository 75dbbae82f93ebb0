# `--only` added to a program's `.only`

Found by the tester of the engine's answers.

**How it showed.** `--only b` on a program that says `.only a` wrote both. With `--save-as` and `--replace` it replaced the stored `a`.
The shell's `\save` is linked in the same way.

**Cause.** The linker wrote the option as one more `.only`, and those statements add up.

**Fix.** The linker first blanks the program's own `.only` statements. Lines and columns stay as they were, and the stored texts of
earlier queries keep their meaning.

**Test.** `LinkerTest.chosenOutputsTakeThePlaceOfThoseThatTheProgramChose`.
