# A restored copy was refreshed from its original

**Found by** a tester of `5ef20a8a`, on real processes. An independent review of `7143d708` had pointed at the place.

**How it showed.** A save read `.input edge(dataset=/* "test" */ "box")`. After a restore as `copy`, a refresh counted the edges of `box`, with no note.

**Cause.** A pattern searched the program's text for the former name, and a comment broke the match. The pattern also matched inside comments and longer names, and so skipped saves that could be refreshed.

**Fix.** `DatasetMentions` looks at the program's tokens. It runs only for a stale save that was restored under another name.

**Test.** `DatasetMentionsTest`.
