# A drained sick node kept the next one at work

**Found by** a tester of 7143d708.

**How it showed.** One node of five was sick, and was drained. When a second fell sick, queries waited for it.

**Cause.** A quarter of the nodes that are not drained may be spared, but drained ones counted towards that quarter.

**Fix.** They no longer count. It costs nothing.

**Test.** `FullDiskExclusionsTest`.
