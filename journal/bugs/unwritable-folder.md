# An unwritable folder was taken for a full disk

**How it showed.** A node's folder was made immutable (`chattr -R +i`). The node should have exited with code 70. It gave up its partitions, took them back, and did so again every 18 seconds. In a German locale an I/O error did the same.

**Cause.** A lost disk was told from a full one by two English messages. A refused permission is neither, and the C library translates both.

**Fix.** After a failed write or rename, the node asks whether the file's folder is writable, and stops if it is not. A wrong permission on one file does not stop it. The two messages now come from `strerror`, so they are in the process's own language. It costs one system call for each failure.

**Test.** `LostDiskTest`, which writes as an ordinary user, and in German where that is installed.
