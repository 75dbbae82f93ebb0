# `@joined_row` restarted in AHF's chunks

**How it showed.** Found by an independent review of 7143d708. Haloes of `m.0000.z0.000.AHF_halos` and `m.0001.z0.000.AHF_halos` got the same numbers.

**Cause.** The redshift's decimals were taken for the chunk's number.

**Fix.** `ChunkSeries` passes over AHF's redshift. Demanding that all series differ in a `@name` column would refuse snapshots whose number is in their rows.

The first fix took any number before the redshift for the chunk's, and a tester found that it refused the whole catalogue `run.01024.z0.000.AHF_halos`. Only AHF's four digits count.

**Test.** `DoubtfulTextTest.theRedshiftInAnAhfNameIsNoChunksNumber`.
