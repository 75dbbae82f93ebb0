# Archived answers filled a share, and nothing showed their ids

**Found by** a tester of [the archives](answers-vanish-early.md), by reading.

**Cause.** Archived queries count against their analyst's shares, but are not listed. A refusal for a full share asked for some to be dropped by id.

**Fix.** Both such refusals name the analyst's hundred oldest archived queries.

**Test.** `ArchiveTest.aRefusalForTooManyAnswersNamesArchivedOnesToDrop`, for the share of the disks.

**Open: the heap can fill before any refusal.** The same tester's loop of staged queries, each with 30 outputs of 24 columns, once ended a node of 512M at the 466th. The node restarted and finished that query.
Two histograms over 129 such queries showed the heap growing by about 9 KB for each output, before any was archived. About half was in small hash sets and strings, whose holder was not found. Each archived table is now charged 2 KiB more, so that the refusal should come at about 5,000 tables on such a node, where the crash came at 14,000. No test shows it.
