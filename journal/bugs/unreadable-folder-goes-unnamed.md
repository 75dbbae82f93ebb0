# A node that could read none of its tables stayed up

**Found by** a tester of `abf34d95`, who saw slow requests.

**How it showed.** On four real nodes, a preloaded library failed every read in one node's `store/parts/`. That node was never named. One query failed with "the disks are full", and the next had not ended after 30 seconds.

**Cause.** A failed call [is repeated on a new file](one-disk-operation-fails.md), to tell a broken disk from a bad sector. That file lay in `store/`, where reads worked.

**Fix.** The new file is made in the folder of the file that failed. The node then exits, and the others take over. It costs nothing.

**What remains.** A fault that picks files by their names still passes that check. We know of no real disk that fails so.

**Test.** `LostDiskTest.soIsOneThatCanReadNoFileOfAFolderButNotOneWithABadFile`, which fails if the new file is made in `store/`.
