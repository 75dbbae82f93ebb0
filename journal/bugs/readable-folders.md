# Every user of a machine could read its tables

**How it showed.** Under umask 022, a symbol that had just been loaded was found with `grep` in a node's folder, whose files and
parents were all readable by others. A Slurm job leaves such folders in `/tmp`.

**Cause.** Only the credentials were made with a mode of their own.

**Fix.** A node takes all rights of group and others from its folder at each start, which covers every file inside, old or new. A local cluster's logs
and the folder of the shell's history are treated alike. A backup's folder and files are created closed, and the Slurm script sets umask 077 for its logs.
The folders of `run` and `demo` were already closed, as all of the JDK's temporary folders are.

**Choices.**

- The owner's own rights are left alone, so a folder that was made read-only stays so.
- A folder with the sticky bit is refused. Otherwise `--data /tmp`, run by root, would lock everybody out of `/tmp`.
- A local cluster's top folder keeps its mode, since it may be the user's working folder. It holds only ports and process ids.
- A umask in the launcher would have covered everything at once, but also the answers that users write for each other, and no existing folder.
- Backups that exist keep their modes, since Accrete never changes a finished backup.

**Test.** `DataFolderModeTest` and `BackupFolderTest.otherUsersCannotReadABackup`.
