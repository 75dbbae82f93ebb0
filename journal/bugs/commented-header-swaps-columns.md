# A commented header in another order was ignored if one name differed

**How it showed.** Found by a tester of 7143d708. Under `# halo snap particle`, haloes were stored as particles. Two files that were joined with `cat` could have their columns in
different orders too.

**Cause.** A comment was checked only if it had exactly the declared names, and only above the first row.

**Fix.** Every comment with a word for each column is checked, if it has two declared names, or one and the rows' delimiter. One name between blanks is too little, since `# mass
function` is a usual remark.

A tester found that this refused remarks such as `# halo mass catalogue`. A comment with a number or a phrase is now no header. One that lacks the rows' delimiter must have two names out of place, or
only declared names and their short forms (`DoubtfulTextTest.aRemarkMayMentionTheColumns`).

A second plain header among symbols was refused only in the first one's order. It is now refused in any, unless it is quoted.

A tester of d16884d6 saw that `# 1:mass 2:id` went unchecked. Such numbers are now passed over. `# mass per halo` is still refused above three such columns in another order.
We tried taking "per" for a sign of a sentence, but it also names a period, so swapped columns then loaded in silence (`aShortWordMayBeAColumn`).
A CSV's header was also refused below a comment with nearly the same names. A line with no number cannot be a row if a number is wanted, so it is now the header.

**Lists of any usual form.** Each fix above added one form, and testers found the next: a label before numbered names, quotes, and one name on each line. So `ColumnLegend` replaced the check. It reads a run of comments as
numbered lists (`NumberedFields`), lists on one line (`OneLineLists`) and lists of one name a line, and one rule judges them all (`FieldList`). Two columns out of place are refused. One is enough if numbers, a label or the rows' delimiter show that the text is a list.

We did not read such files by name. A wrong reading of a comment would then change rows in silence, where now it can only refuse a file, and `columns` overrides that. A first version counted the label of `# Columns: from, to` as a field, and so refused a sound file.
Of 25 further forms that were tried once the code was written, it missed four, which were then added. Other forms may be missed too.

Of 58 sound files with usual remarks, 19 that 0.2.1 read were then refused. Items under a heading such as `Units:`, `Selection:` or `Notes:` are now no list of columns, and `from to [weight]` does not promise weights.
A title that reads as a header, such as `# Halo particles` above `particle` and `halo`, is still refused, since nothing tells the two apart.

**What remains.** A comment that has none of the declared names, such as `# target source` for `from` and `to`, cannot be compared. One name among blanks, as in `# mass index`, is still taken for a remark.

**Test.** `ColumnLegendTest` has about 80 forms, each in the right order and swapped, and remarks that must pass. `DoubtfulTextTest.aCommentedHeaderInAnotherOrderIsRefusedEvenIfANameDiffers` and `soIsThatOfAFileThatWasJoinedOn`, and the two from `namesCannotBeARowOfNumbers` on.
