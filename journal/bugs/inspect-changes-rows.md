# What `inspect` printed changed the rows

**How it showed.** Found by an independent review of 7143d708. With no remark, the directive dropped a row that began with `#`, read a header above booleans as a row, or kept the
quotes between tabs.

**Cause.** It stated guesses as options, which switch off the reader's own checks.

**Fix.** It leaves `comment` unsaid where it can, so the reader refuses a doubtful line anywhere in the file. `HeaderGuess` compares the first line with each column, and remarks on
any doubt. The random tables showed that one tab in the last row made all earlier rows titles, so a delimiter that needs no titles now comes first.

**Test.** `InspectionTest` and `RandomTablesTest.whatInspectPrintsReadsBack`.
