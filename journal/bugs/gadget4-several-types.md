# `gadget4-trees` gave other trees than GADGET-4 for several particle types

**How it showed.** The documents admitted it, but the query completed without a word.

**Cause.** The files keep the binding order only within each type, so the code's own votes cannot be recovered.

**Fix.** The program fails if a subhalo has two particles of rank 1, and says to load one type.

**Test.** A case of `broken-assumptions.csv`, in `LibraryOnClusterTest`.
