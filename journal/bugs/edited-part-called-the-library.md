# A program with an edited part was recorded as the library's

**Found by** a tester of the fixes that followed `d16884d6`, which has the bug too.

**How it showed.** Python ran an unchanged copy of `mergers.dl` beside an edited `parts/merger-classes.dl`. The rows followed the edit, but `describe` said "from the library". The printed command to renew the save then ran the library's program, and gave other rows.

**Cause.** The node compared only the main file with the library's. Python sends included files beside it, while the command puts them into the text.

**Fix.** A program that comes with files of its own is never the library's, so the advice names the user's file.

**Cost.** A copy beside an unchanged part also counts as the user's. Records that were made before the fix keep their name.

**Test.** `test_a_program_with_an_edited_part_is_not_recorded_as_the_librarys`.
