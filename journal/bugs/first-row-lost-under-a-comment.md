# The first row under a commented header was lost

**How it showed.** Found by an independent review of 7143d708. The row `M31,True` vanished, or the file was refused. `headers="skip"` skipped both numpy's header and the first row.
So did a first row that began with `#`.

**Cause.** A line counted as a row only if it had digits, and every comment before the first row went unchecked.

**Fix.** Booleans and missing values count too, and a comment that lists the wanted names with the rows' delimiter needs no such evidence. The rows begin just after that comment.
The random tables then showed that a row which holds a wanted name, as a band's `g` does, became the header for some choices of columns. That is refused as ambiguous.

The first fix refused `headers="skip"` for numbers under any comment, so a tester found that no option could read a Matrix Market file. A stated `comment` now settles it, except under a
`#` line with a name for each field (`DoubtfulTextTest.aStatedMarkHasTheLineAfterTheCommentsSkipped`).

**Test.** `RandomTablesTest`, and in `DoubtfulTextTest` `aFirstRowNeedsNoDigits`, `noChoiceOfColumnsMakesAHeaderOfARow`, `aRowWithAMarkIsNotLostUnderACommentedHeader` and
`skippingACommentedHeaderSkipsNoRow`.
