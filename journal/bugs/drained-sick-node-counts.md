# A drained sick node kept the next one at work

**Found by** a tester of 7143d708.

**How it showed.** One node of five was sick, and was drained. When a second fell sick, queries waited for it.

**Cause.** A quarter of the nodes that are not drained may be spared, but drained ones counted towards that quarter.

**Fix.** They no longer count. It costs nothing.

**What remains.** A sick node that cannot be spared still answers 200 at `/api/v1/readiness`. That has no test.

**Test.** `FullDiskExclusionsTest`.
