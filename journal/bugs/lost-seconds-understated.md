# `lost_seconds` left out an interrupted firing

**How it showed.** A crash that cost 78 s was reported as 0.3. A stage that was rewound to its start was reported as a tenth less than its
age.

**Cause.** A recovery ends when as many facts have fired as the rewind made pending. A firing that was cut short had not moved its source's
cursor, and so counted as none.

**Fix.** An interrupted firing counts, and so do the marks that a rewind removes. A stage with checkpoints that goes back to its
start is recovering until the time that was undone has passed again. Both may overstate: a firing that
can leave no marks counts until its end.

**Test.** `SequentialPendingTest`, and the drill `BOTH_EMPTIED_AND_ALL_IS_REPORTED`.
