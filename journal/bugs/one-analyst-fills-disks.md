# One analyst could fill the disks

**How it showed.** One analyst loaded data until loads failed. Another, who held nothing, could then not load 5 MB.

**Cause.** Data sets and answers had a share of the coordinators' memory, but none of the disks.

**Fix.** `DiskShares` applies the usual rule: an analyst's data sets may take twice what is still free, and so may their answers. Past that their loads, or their new queries, are refused. A lone analyst can therefore load only two thirds of the disks. The operator is exempt.

**Test.** `DiskSharingTest`: `oneAnalystsDataSetsGetTwoThirdsOfTheDisks` and `soDoTheirAnswers`.
