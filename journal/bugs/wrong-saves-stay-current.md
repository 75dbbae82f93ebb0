# Rows that 0.2.0 had saved wrongly stayed current

**Found by** a tester of 5ef20a8a, and by reading the changelog's remark on tags.

**How it showed.** After an upgrade and an append, a refresh continued from the wrong rows, and saved 100,001 where a fresh run gave 50,001. Without an append the wrong rows were read with no note, in the data set and in its tags.

**Cause.** The upgrade kept each recipe's baseline, and nothing recorded which release had computed a relation.

**Fix.** A recipe of format 6 loses its baseline, at the upgrade or the restore. If its program has a shape that 0.2.0 could answer wrongly (`EarlierFaults`), or is now refused, its outputs are also stale, and so is whatever was saved from them.
They can be read with a note, and the next refresh computes them again. A tag keeps both the rows and the note.

That first fix missed the faults that lie in the stored text, which `EarlierLinking` now finds:

| the text | what happens |
| --- | --- |
| is a library program that has been corrected | It is replaced by today's text, with the same options. The save is stale until a refresh. |
| sets a parameter twice, has a lone CR, or has a prefix that fits two data sets | The save is stale until a refresh, which reads the text rightly or refuses it. |
| includes a corrected file of the library, has a string that was not UTF-8, or ignored a `--use` | The save is stale, and no refresh runs that text. `refresh` prints the command that saves it again. |

We thought of replacing the library's files inside a user's program too. But the console's "Edit a copy" lets a user change those lines and keep their markers, and the replacement would silently undo that.
For the same reason a library program that ran beside an edited part keeps its text. A tester saw that our first version would have replaced it.
A text that today's compiler refuses, such as one with a numeral that a float would round, stays stale until its author corrects it and saves again. A fresh run gets the same message.

**What is left.** A client may have included the wrong file: across a linked folder, beside an edited copy of a part, or in Python after a comment. Python may also have sent a `float32` parameter rounded.
The cluster got a sound program, and has no trace of what the user's disk held. Marking every save with an include or a parameter would not help, since a refresh would give the same rows, and refusing to refresh them all would stop most valid work.

**Cost.** The first refresh of each old save runs afresh. Most of the marked programs were answered rightly. One that includes a corrected file must be saved again by hand.

**Test.** `OldRecipesUpgradeTest`, whose last step is expected to fail, and `RecipeLookupsTest`.
