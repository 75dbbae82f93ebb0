# Galacticus's `redshift` was refused beside `expansion_factor`

**How it showed.** Found by an independent review of 7143d708. The two were said to be one column.

**Cause.** The computed column was read under another spelling than the stored one.

**Fix.** Both use the same.

**Test.** `Hdf5ViewsTest.bothKindsOfTimeMayBeReadInAnySpelling`.
