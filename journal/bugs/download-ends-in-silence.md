# A download that an append ended gave neither a file nor a message

**Found by** a tester of `abf34d95`.

**How it showed.** Rows were appended to a relation while the console was downloading it. No file came, and the page said nothing.

**Cause.** The node rightly refused the next page, since the relation had changed. But the console had already drawn a new card for the new version, and wrote the refusal into the old one, which was no longer shown.
A query's page replaces a snapshot's rows in the same way.

**Fix.** What is said of a download belongs to the relation's name, and passes from card to card until the next download. It also says that no file was saved.
Showing the refusal elsewhere only if its card has gone would miss one that comes just before the card goes.

A tester of that fix found that the choice which is offered for formulas passed on too, and saved the former rows from beneath the new ones. A change now withdraws that offer, and says so.

**Cost.** None. The user must still download again.

**Test.** `test_a_download_that_an_append_ends_says_so` and `test_no_former_rows_are_offered_beneath_new_ones`.
