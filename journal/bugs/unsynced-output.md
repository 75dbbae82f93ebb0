# A power cut emptied a fetched answer

**How it showed.** Seconds after `fetch` had exited 0, a power cut left `NAME.csv` with no rows.

**Cause.** The file was renamed without a sync.

**Fix.** `RowWriter.commit` always syncs the file and its folder, so commands now wait for the disk.

**Test.** `OutputTest.aFileIsOnDiskBeforeItHasItsName`.
