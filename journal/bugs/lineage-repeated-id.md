# `lineage` missed a repeated halo id

**How it showed.** An id that was used in two snapshots passed if one twin had no parent and was no origin.

**Cause.** To save a pass over `member`, only the snapshots that the query had derived were compared.

**Fix.** Every snapshot of every ancestor is compared. [That pass](../decisions/raw-output.md) was measured at 11% more traffic than no check,
where the old check cost 6%.

**Test.** A case of `broken-assumptions.csv`, in `LibraryOnClusterTest`.
