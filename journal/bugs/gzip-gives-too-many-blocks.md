# Text that compresses well gave too many blocks

**How it showed.** An independent review of 7143d708 found this by reading: a node refuses a split of more than 2,047 blocks.

**Cause.** Blocks were sized by the compressed file.

**Fix.** They grow with the text that has been read.

**Test.** `DoubtfulTextTest.textThatCompressesWellGivesFewBlocks`.
