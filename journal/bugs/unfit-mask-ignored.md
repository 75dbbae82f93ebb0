# A mask that did not fit was ignored

**How it showed.** An independent review of 7143d708 listed it. The values under a `NAME.mask` of integers, or of another shape, were read as data.

**Cause.** It was taken for an unrelated column.

**Fix.** It is refused unless it is read too. In text, 1 and 0 are booleans.

**Test.** `DoubtfulTextTest.aMaskIsAppliedOrRefused`, `Hdf5ViewsTest.aMaskThatDoesNotFitIsRefused` and `ParquetTypesTest.aMaskOfOtherValuesThanBooleansIsRefused`.
