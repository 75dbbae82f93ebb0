# One bad bit in each copy deleted both

**How it showed.** A bit was flipped in each copy of a part, in blocks far apart. Both nodes deleted their files at their next start.

**Cause.** A file that failed its checksum was deleted at once, to make way for a whole copy from the other host.

**Fix.** A damaged file stays until a good one is durable. Its node tells whoever asks that it is `Damaged`, and serves what is left of it. A node that has a damaged file of its own fetches the other, and `BlockMender` takes each block from the copy in which it matches its checksum. The result counts only if it has the part's CRC. It costs a new message, and a whole transfer even for one bad block. A block that has several bad bits in both copies needs [their parity](unread-rot.md). If that fails too, both files are kept.

**Test.** `DamagedFilesTest.copiesThatAreDamagedInDifferentBlocksMendEachOther`, `soDoThoseThatAreNoLongerPlacedWhereTheyLie` and `BlockMenderTest`.
