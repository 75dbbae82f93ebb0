# `--from` used only the first of several directives

**How it showed.** Found by a tester of 7143d708. A relation that read two groups of a snapshot got only the gas.

**Cause.** `InputOptions` took the first directive.

**Fix.** The file is read by each. If the directives read different files in different ways, `--from` is refused.

**Test.** `CommandFilesTest.anotherFileIsReadByEveryDirectiveOfTheOneThatItReplaces`.
