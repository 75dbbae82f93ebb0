# `**` matched one level of folders

**How it showed.** Found by an independent review of 7143d708. Files at other depths were left out.

**Cause.** Each step of a pattern is matched alone.

**Fix.** `**` is refused. It was never documented.

**Test.** `DoubtfulTextTest.twoStarsAreNotTakenForOne`.
