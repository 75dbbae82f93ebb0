# A refresh needs what its program never read

**Found by** a tester of the fixes of refresh. It is open, no fix has been tried, and it has no test.

**How it shows.** A refresh skips a saved relation once a data set that its query named, or a relation that only an unchosen output reads, is dropped. 0.2.0 refreshed it.

**Cause.** A refresh now links its program again, as a fresh run does, and that resolves every name. The fix stays, since without it a refresh gave wrong rows.
