# With no locale, arguments were changed

**How it showed.** Under cron, `--fact 'wanted("Boötes I")'` matched nothing.

**Cause.** The JVM decoded the arguments as ASCII.

**Fix.** The launcher chooses `C.UTF-8` in that case, and an argument that still cannot be decoded is refused.

**Test.** `CommandFilesTest.argumentsKeepTheirLettersWithNoLocale`.
