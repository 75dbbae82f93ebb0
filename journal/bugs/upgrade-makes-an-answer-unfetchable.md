# An upgrade made a complete answer unfetchable

**Found by** a tester of 7143d708.

**How it showed.** An earlier release had answered a `sum` with a positional `_`. After the upgrade, `fetch` and `status` gave the compiler's error.

**Cause.** `ResultCache` compiled the stored text again, to learn the outputs and how they are to be written. So every new check of the compiler locked old answers away.

**Fix.** The outputs come from the answer. If the text no longer compiles, `ResultDirectives` reads the directives from its syntax alone, and failing that uses the defaults. Recording the directives with
the query would not have helped the answers that are already stored.

**Test.** `ResultCacheTest.anAnswerOutlivesTheLanguageOfItsProgram`.
