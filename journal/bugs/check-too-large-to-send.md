# A load with thousands of missing inputs made tasks too large to send

**How it showed.** Found by attacking [the check of empty inputs](planning-node-lacks-a-snapshot.md). For a program with 6,000 inputs, of which one had a file, the tasks were larger than the 2 MiB that a node accepts.

**Cause.** The tasks that pad a small load carried the whole list of empty inputs, however long.

**Fix.** A first fix ended the list at 1 MiB. Further inputs were then not compared, so rows that only other nodes had for them were left out with no error.
The list now names its folder once, and so holds tens of thousands of inputs. A load that has more is refused, though 0.1.0 took it. A node remembers only a hash of each list that it has checked.

**Test.** `OmittedRowsTest.thousandsOfMissingInputsMakeNoTaskTooLargeToSend` and `aLoadIsRefusedIfItsMissingInputsAreTooManyToCompare`. Both fail with the first fix.
