# A load kept blocks from a file that then failed its check

**How it showed.** Found by reading, by the tester of the operator's tools. One machine's copy of a backup has a valid file of the right size with other rows. Its node stores the blocks,
and then refuses the file. If that refusal never reaches the client, because the node is lost or slow, another node reads the right file, and the restore commits the wrong rows.
Through the API of a real node, with the file put right between two copies of the task, the wrong row was committed; after the fix, the right one.
`load --on-nodes` had the same fault, for a copy that changes while it is read.

**Cause.** Only the first record of a block counts, and both checks came after the last block of the split.

**Fix.** No block is handed on before it is checked. A restore reads each file twice, first for its digest, so it decodes twice as much. Every reader of files compares their versions
before each block, at the cost of an `open` and two `stat`s for each file that its split has opened. That also ties a restore's second reading to its first.

**Test.** `BackupFolderTest.noRowOfAWrongFileIsHandedOn` and `ChangedFilesTest.noRowThatWasReadAfterAChangeIsHandedOn`.
