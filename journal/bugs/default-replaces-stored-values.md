# A default replaced the values that a file had

**How it showed.** Found by an independent review of 7143d708. `shortest-paths` gave every edge the weight 1 if the first weight under a commented header was empty. A count of
trees did the same to a tree file.

**Cause.** `default` measured the file's first line, by code of its own, and not the header that the reader then used.

**Fix.** `TextColumns` takes the reader's header. The default never applies if the file names the last column, or has values in an unnamed one. With no header, a row that ends in a
delimiter decides nothing.

**Test.** `DoubtfulTextTest.aMissingFirstWeightDoesNotBringInTheDefault` and `theDefaultReplacesNoStoredValue`.
