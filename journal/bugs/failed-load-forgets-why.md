# A failed load forgot why

**How it showed.** A clustered load failed for want of memory. The reply was lost, and the repeated commit was told only that the
load "has failed, or was aborted or left idle".

**Cause.** `LoadManager.fail` discarded the load, and kept nothing.

**Fix.** It keeps the reason in a receipt for 30 minutes, and gives it to any later request of the owner about that load.

**Test.** `LateCopiesTest.aLoadThatFailedSaysWhyToARepeatedCommit`.
