# A file whose fsync had failed counted as a copy

**How it showed.** A disk failed writes for a moment during a load, and its node exited. After the restart the file passed its check, and the spare copy was deleted. The file had only ever been in the page cache.

**Cause.** Linux marks pages clean when their write fails, and a later fsync succeeds. The check read those pages. For the same reason the scrubber never looked at the disk under a cached file.

**Fix.** Checks read with `O_DIRECT` (`Disk.readUncached`). A file that gave a reader bad bytes is checked through the cache as well. A restarted node therefore reads all its files from the disk, even if they are cached. A file system that has no direct reads is read as before.

**Test.** `DamagedFilesTest.aFileThatIsOnlyInTheCacheIsNoCopy`.
