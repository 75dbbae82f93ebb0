# A relation with the columns `a b` and `a_b` could not be read

**Found by** a tester of 5ef20a8a.

**How it showed.** The frame loaded, but a question with no `.decl` failed with "schema mismatch". So did the columns `a b` and `ab`. As a query's facts, `a_b` named the values of `a b`.

**Cause.** The declaration that the linker writes gave the name `a_b` to the first column that could be spelled so. The check for columns in the wrong order then found that name at another place.

**Fix.** A name that a program can spell stays its own column's, in the linker and in Python, and the other column gets a number. The check accepts the linker's own spelling of a column. It costs nothing.
A tester of abf34d95 still saw `a_b` read `a b`. We could show that only through the declaration that `inspect` prints, which now follows the same rule.

**Tests.** `test_columns_that_a_program_spells_alike_read_back` and `InspectionTest.aNameThatAProgramCanSpellStaysItsOwnColumns`.
