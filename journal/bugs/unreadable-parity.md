# Parity on a bad page was never replaced

**How it showed.** A page of a parity file was made unreadable. The scrubber noticed, but the parity stayed unreadable, and the part was then lost to one bad byte and the loss of the other machine.

**Cause.** Parity was renewed by writing over the old file. Its writes are not whole pages, so the system has to read the bad page first. By reading, a real disk's error would also have stopped the node, at every start.

**Fix.** Renewed parity is a new file, which takes the old one's name once it is whole. It needs room for both for a moment.

**Test.** `DamagedFilesTest.andParityOnAPageThatCannotBeRead`.
