# An answer waited for good for a third copy that had no room

**Who found it.** The drill `DISKS_SHARED_BY_EIGHT`, with seed 2, soon after answers began to wait for their third copy.

**How it showed.** A finished query said that its answer was being copied, without end. Six others queued behind it.

**Cause.** By reading: a cold replica said that it was fetching a table whenever its disk had some room to spare. But it refuses a part that would use that room up.

**Fix.** A table with a refused part no longer counts as being fetched. The part is still tried again.

**Cost.** A load or an answer whose third copy meets any failed write is acknowledged with two, and the cluster is degraded until the third exists.

**Test.** That seed, in `DrillsTest`.
