# Parquet with Hadoop's LZ4 was called damaged

**How it showed.** That framing had no test. A file was written for one with parquet-hadoop 1.17 and Hadoop 3.4, which Spark uses too. Its
dictionary of 700 KB was refused: "a block of LZ4 has 261100 of its 700200 bytes".

**Cause.** `PageCompression` expected one block in each frame. Hadoop cuts a write of over 255 KiB into several.

**Fix.** Blocks are read until the frame is full. It costs nothing.

**Test.** `ParquetTest.readsHadoopsLz4InSmallAndLargePages`. `DamagedFilesTest` damages the same file.
