# An `if` kept the symbols that it did not choose

**Who found it.** An independent review of 7143d708.

**How it showed.** An `if` that made a name for 3 of 3 million rows failed for too many symbols.

**Cause.** The engine computed both values for every row, and a symbol stays in the dictionary once it is made.

**Fix.** A value that makes symbols is computed only for the rows that choose it, at the cost of copying their registers. Numeric values are still computed for all rows.

**Test.** `ExpressionEvaluatorTest.aConditionalMakesSymbolsOnlyForTheRowsThatChooseThem`.
