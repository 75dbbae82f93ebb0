# The console ran something other than what it showed

**How it showed.** "Edit a copy" ignored a newly chosen data set and dropped the query's facts, and Back or a reload reset the parameters.
Each gave another answer, labelled as exact. Nothing on a query's page said what it had been given.

**Cause.** The copy was the linked program, in which each input is tied to its data set by name. The draft had no place for parameters, and the cluster did not keep facts.

**Fix.** A copy is made from `GET /queries/ID/submission`: the text before linking, and each option in a field of its own. Run reads those fields and nothing else.
A query's page lists its data sets, its facts and its parameters, defaults included.

Reading the editor for relatives found these, all mended:

- Run before the list of data sets had arrived ran on none, and so did a draft whose data set had been dropped.
- Each check's reply drew the parameters' fields anew, so the cursor left the field and later keystrokes were lost.
- A reply was matched only against the program's text, so a verdict for another data set or other facts could stay on the page. A plan stayed after an edit.
- A one-line field drops a line break, and an empty field meant the default, so a copy could not keep either value.
- Tables collapsed spaces and showed every byte that is not UTF-8 alike. `white-space: pre` would not do: it still hides a trailing space, an empty symbol and a
  character of no width. Such symbols are now quoted, with escapes.

**What a copy cannot have.** The coordinators keep only a few thousand values of a query's facts, and none for a query of an earlier release. The editor then
runs nothing until the user agrees to go on without them.

**Test.** `test_console_inputs.py`.
