# An old `min` relation with both zeros as keys had two rows

**Found** when [-0.0 became 0.0](../decisions/negative-zero.md). An independent review of 7143d708 noticed that its test had come to assert the wrong outcome.

**How it showed.** A release of format 3 or earlier saved `least(v: float, min id: number)` with the rows (0.0, 1) and (-0.0, 2). Read without `min`, it had (0, 1)
and (0, 2), where a fresh save has only the first.

**Why nothing can choose the row.** Those releases kept no recipe, and a stored schema has only names and types. The same two rows are what the program with `max` saved, whose
right answer is (0, 2), and what the program with no merged column saved, whose right answer is both.

**Fix.** A query fails if it reads, without a merged column, an old save that has one row for each key but zero. The leader adds an assertion to its text for that (`SplitZeros`), and the message says to save the relation again.
The owner of a sound relation of that shape appends an empty file to it. The assertion needs no sign of a zero, so it also works after the table has been converted.

**A wrong guess.** We first looked for the two rows in the table's statistics. Their sample has only one row in 16, however small the table.

**Two escapes** were left at first: relations of over 2^20 rows, and those that nothing shows to be saves, as after a restore of an old backup. Both are now examined.
So that a small query does not read a large relation each time, the leader leaves the assertion out once a complete query has had it. A query that adds rows of its own to the relation proves nothing.

**Cost.** The first query of such a relation under each leader is compiled twice, and counts the rows of each key, if its float keys span zero. A loaded relation of an old backup is refused too if it has that exact shape.

**What cannot be known.** Release 0.2.0 recorded whatever it restored as a plain load. A relation that it restored is the same, in every stored byte, as a file of those two rows that it loaded, for which both are right.

**Test.** `NegativeZeroUpgradeTest` and `OldSavesTest`.
