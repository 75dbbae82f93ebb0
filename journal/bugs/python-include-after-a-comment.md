# Python missed an included file after a comment

**Found by** an independent review of 7143d708.

**How it showed.** `.include /* comment */ "parts/x.dl"` silently used the library's file of that name.

**Cause.** The client allowed only spaces between the directive and its name.

**Fix.** It allows comments there too. It costs nothing.

**Test.** `test_a_comment_does_not_hide_an_included_file`.
