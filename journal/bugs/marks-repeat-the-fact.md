# A long firing's marks grew with the number of rules

**How it showed.** By reading [the fix for long firings](long-firing-redone.md). In the simulator, 40 rules that read one symbol of 3,600 bytes made
checkpoint frames of 2.4 MiB. With a thousand rules the marks would pass the longest frame, and take heap that no budget counts.

**Cause.** A mark named its fact once for every rule that the fact starts, and the limit of 4 KiB of symbols held for each rule alone.

**Fix.** A mark holds each column that any rule reads, once, and the limit holds for all of them. It costs nothing.

**Test.** The drill `LONG_FIRING_OF_MANY_RULES`.
