# Python's `load_files` read files by the wrong schema

Found by the tester of the clients.

**How it showed.** With the schema `'.include "components.dl"'` and an edited `components.dl` in the working folder, the library's
program was used, and the columns were loaded the other way round. `check` and `query` used the edited file.

**Cause.** A schema that was not a file was written to a temporary file, so its includes were looked for beside that file.

**Fix.** Text is passed to the command with `-e`. A program of the library is written to an empty folder of its own.

**Cost.** Text is one argument of a process, so other users of the machine can see it, and Linux limits it to 128 KiB. Give a longer schema as a file.

**Test.** `test_a_schema_given_as_text_includes_the_files_here` in the Python tests.
