# A backup with many tags could not be restored

**Found by** a tester of `5ef20a8a`, on real processes. The fixes of 0.2.0 caused it.

**How it showed.** The backup of 100 relations with 30 tags succeeded, and its restore was refused: "a request's names and columns may take 64 KiB together".

**Cause.** That limit listed the parts of a load that it exempts. The new record of each relation's origin was not on the list, and nor were the relations' keys.

**Fix.** The limit now names the two parts that it covers, which are the data set's name and `--cluster-by`. So a new field cannot fall under it by omission.

**Limit.** A node of 600M backed up and restored 100 such tags. With 260 it refused the backup itself, and asked for more `--memory`.

**Test.** `RequestLimitsTest`.
