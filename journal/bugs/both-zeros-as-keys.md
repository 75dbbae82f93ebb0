# An old `min` relation with both zeros as keys has two rows

**This is open, and the stored data allows no fix.** It was found when [-0.0 became 0.0](../decisions/negative-zero.md). An independent review of 7143d708 noticed
that its test had come to assert the wrong outcome.

**How it shows.** A release of format 3 or earlier saved `least(v: float, min id: number)` with the rows (0.0, 1) and (-0.0, 2). Read without `min`, it now has (0, 1)
and (0, 2), where a fresh save has only the first.

**Why nothing can choose the row.** Those releases kept no recipe, and a stored schema has only names and types. The same two rows are what the program with `max` saved, whose
right answer is (0, 2), and what the program with no merged column saved, whose right answer is both. Any choice deletes a right row of one of them, and a refusal
would lock away the third, which is sound.

**What helps.** A program that declares the column with `min` gets the right row. Saving the relation again mends it, and queries of such old saves get a note that says to do so.

**Test.** An expected failure in `NegativeZeroUpgradeTest`.
