# A power cut emptied a new key and certificate

**How it showed.** After a power cut, `node.p12` and `cluster.pem` were both empty, and a new `--tls` cluster did not start until
they were deleted.

**Cause.** `Tls.generate` synced neither. The secret's file was synced, but not its folder.

**Fix.** The key is synced first. The certificate is then synced and renamed into place, and the folder synced. Empty files count
as missing, and are made again.

**Test.** `CredentialsTest`, which watches for the syncs with the JDK's flight recorder.
