# Some mistakes in text leave little or no trace

**Found by** an independent review of 7143d708. We first argued that no reader can notice any of these, since each has the bytes of some sound file. That was too quick: where the sound file is an odd one, a message costs little.

| the mistake | is now refused if | remedy for the sound file |
| --- | --- | --- |
| A file is cut inside its last field. | The last line has no end, and its number is the start of the fixed format of those above: 3 rows of a format like `%.18e`, or 100 of one like `%.3f`. | End the line. |
| A remark such as `# mass has solar units` is taken for the header. | It has a word such as "has", "of" or "in" that is no wanted column. | Give positions. |
| A file of symbols lacks the header that its directive promises. | The first line has no declared name, and one of its fields recurs in the next 100 rows, perhaps with other digits. | Say `headers="skip"`. |
| One symbol is in UTF-16, with no mark and no line end. | Every second byte is the same control character. | End the line. |

The same words now keep a remark such as `# mass of halo` from being [refused as a header in another order](commented-header-swaps-columns.md). A remark that is only the columns' names, reordered, is still refused, and the message says so.
A tester found that "by" and "per" are columns' names, and that taking such a header for a remark swapped columns in silence. They no longer count, and "in" counts only towards a refusal.

**What no reader can notice.** A cut at a row's end leaves a shorter table. A cut in an integer, a symbol or a float of free form leaves a table with no final line end, as editors and `"\n".join` write it.
A list of unrelated names without its header is a list whose header is its first name, which Soufflé skips. Refusing any of these would refuse ordinary files. Gzip and Parquet record their length, so a cut in those is always noticed.

**Tests.** The last five of `DoubtfulTextTest`. `mistakesThatLeaveNoTraceAreStillRead` has the expected failures.
