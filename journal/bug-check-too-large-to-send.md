# A load with thousands of missing inputs made tasks too large to send

**How it showed.** Found by attacking [the check of empty inputs](bug-planning-node-lacks-a-snapshot.md). For a program with 6,000 inputs, of which one had a file, the tasks were larger than the 2 MiB that a node accepts.

**Cause.** The tasks that pad a small load carried the whole list of empty inputs, however long.

**Fix.** The list ends at 1 MiB, which is several thousand inputs. Further ones are not compared, as none were in 0.1.0. The command still names each relation that has no file.

**Test.** `OmittedRowsTest.thousandsOfMissingInputsMakeNoTaskTooLargeToSend`.
