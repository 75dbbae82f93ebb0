# A restore accepted a damaged manifest

**Found by** a tester of 7143d708.

**How it showed.** With one bit flipped in `backup.json`, a restore succeeded, and an outdated saved relation was served as current.

**Cause.** Rows and recipes had checksums, but the file that describes them had none.

**Fix.** The manifest has a CRC-32 of its bytes up to the list of files, whose entries are checked against the files. A checksum of the decoded record would have
changed with every field that a later release adds.

**Cost.** A manifest cannot be edited or reformatted. Earlier backups have no checksum, and are taken on trust.

**Test.** `BackupFolderTest` flips each bit in turn.
