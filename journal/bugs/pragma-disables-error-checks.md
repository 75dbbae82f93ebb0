# A pragma could turn the checks for errors off

**Found by** a tester of the fixes of `why`.

**How it showed.** With `.pragma "disable-passes" "error-checks"`, a division by zero dropped rows from a complete answer.

**Cause.** [`why` needs that switch](why-failed-on-a-superseded-value.md), and its programs reach the leader as text, like a user's.

**Fix.** The linker refuses the name. Every program that a request brings is linked, and those of `why` are not. It costs nothing.

No other pass carries meaning: 1,500 random programs, each with a random set of passes disabled, gave no wrong answer. One of them derived a table twice, which only wastes time.

**Tests.** `LinkerTest.noProgramDisablesTheChecksForErrors` and `PlansAgreeTest.whicheverPassesAreDisabled`.
