# Repeated refreshes exhausted the coordinators' heaps

**Found by** an independent review of 7143d708.

**How it showed.** An analyst repeated a refresh that had to skip relations with long names. After about 300, coordinators of 512 MiB ran out of heap.

**Cause.** Each refresh's report was kept for 30 minutes, and no budget counted it.

**Fix.** `SubmissionBudget` charges every refresh, running or ended, to its owner. One analyst's reports may take a thirty-second of that budget. Beyond it, those older than a minute are
deleted, and if that is not enough the next refresh is told to wait. Charging alone would have let the reports shut out their owner's queries for half an hour.

**Test.** `RefreshTest.reportsAreChargedToTheirOwnerAndMakeWayAfterAMinute`.
