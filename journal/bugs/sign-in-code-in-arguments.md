# The sign-in code was in a process's arguments

**How it showed.** Found by reading. `accrete console` gave the link to `xdg-open` as an argument. A local user who redeemed its
code before the browser did got the whole token.

**Cause.** Every user of a machine can read a process's arguments.

**Fix.** The browser is given a file that only its owner can read, `~/.accrete/sign-in.html`, which sends it on to the link. A
browser that is confined, as in a snap, may not read that file; the link is printed too.

**Test.** `test_the_browser_is_not_given_the_link_as_an_argument` in `test_console.py`.
