# Control characters made a listing larger than its reservation

**How it showed.** 900 queries had control characters for their names and reasons. They were charged about 5 MB, and their listing was
25 MB of JSON, on a heap of 112 MB. No node was seen to end.

**Cause.** JSON writes such a character as six bytes, and `Footprint` counted one.

**Fix.** It counts a string's escapes, for the budgets and for the heap that a listing reserves. An ordinary program is charged one
more byte for each line break and quotation mark.

**Test.** `FootprintTest`.
