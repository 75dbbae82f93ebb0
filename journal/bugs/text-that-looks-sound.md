# Some mistakes in text leave no trace

**Status: open, since no reader can notice them.** An independent review of 7143d708 listed them. Each file has the same bytes, and the same directive, as a sound file that must load.

| the mistake | the sound file |
| --- | --- |
| A file is cut at the end of a row. | A shorter table. |
| It is cut inside its last field. | A table with no final line end, as editors and `"\n".join` write it. |
| `# mass has solar units` stands above four columns with blanks between them, and the directive says that there is a header. | numpy's header of four names. |
| A file of symbols lacks the header that its directive promises. | The same file, whose first line is a header. |
| One symbol is in UTF-16, with no mark, no line end and no zero byte. | A symbol of those bytes. |

Refusing a file with no final line end would catch the second, but would refuse ordinary files. A missing header is now noticed if any field of the first line holds a number, even an unread one.
Gzip and Parquet record their length, so a cut in those is always noticed.

**Test.** `DoubtfulTextTest.mistakesThatLeaveNoTraceAreStillRead`, as expected failures.
