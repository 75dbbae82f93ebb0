# Damage in a gzip file dropped the rest of it

**How it showed.** A file of several members loaded only those before a damaged or truncated header.

**Cause.** The JDK's stream takes a bad header for the end of the file.

**Fix.** `GzipMembers` requires every byte to belong to a sound member. A file padded with zeros is now refused too, since lost
writes look the same.

**Test.** `TextInputTest.everyByteOfAGzipFileMustBelongToASoundMember`.
