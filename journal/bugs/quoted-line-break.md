# A quoted line break in a large file made a row up

**How it showed.** In a CSV file of over 32 MB that was read for numbers only, a split could begin inside quotes and read their
text as a row.

**Cause.** Nothing enforced the documented rule against such files.

**Fix.** The split before it sees a record cross its end on a later line, and fails the load. The first wrong boundary always
follows a right one, so it cannot be missed.

That refused valid files. A second fix followed both readings of the line at a split's start, inside quotes and outside, until they met or one broke the rules of quoting, and otherwise guessed.
It still refused a field of over about 100 KB and, as a tester of 5ef20a8a found, fields that all begin and end with a line break, under which both readings are sound.

Now `RecordBoundaries` never guesses. A split whose start is in doubt is empty, and the split before it reads on. Text with no quotes is the hard case, since it could all be inside one long field. A row has at most 16 MB, so a start is
certain if no quote follows within that distance. Counting the quotes from the file's start would also be exact, but every node would read the whole file.

**Cost.** A process searches up to 16 MB beyond each start for a quote, and remembers the result by megabyte. So a large CSV of numbers may be read twice, though parsed once. One core reads the 16 MB before each
isolated quote, and all of a file whose every start is in doubt.

**Tests.** `RecordBoundariesTest`, and in `TextInputTest` the four from `aQuotedLineBreakNeverMakesARow` on.
