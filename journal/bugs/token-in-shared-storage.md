# Any local file could read the console's token

**Found by** a developer who restored two checks that had gone when [the console moved into a file](forged-answers-on-loopback.md#the-console). One was that the tab does not store the whole token.

**How it showed.** After signing in, the same tab opened another HTML file, which read the operator's token from `sessionStorage`. Another user of the machine could have supplied that file.

**Cause.** Chromium gives all `file:` pages one storage. The move had assumed that each file has its own.

**Fix.** The token is stored under a one-time pad, which only the console's own address holds. A file is told neither the previous address nor a referrer.

**Cost.** The address is longer. The browser's history keeps the pad, which is useless once the tab has closed. Such a file can still read the editor's drafts in that tab.

**Test.** `test_no_other_page_finds_the_token_in_the_tab`. The other lost check is back as `test_a_reload_outlives_a_restart_of_its_node`, and passed as it was.
