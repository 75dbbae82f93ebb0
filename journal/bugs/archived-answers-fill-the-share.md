# Archived answers filled a share, and nothing showed their ids

**Found by** a tester of [the archives](answers-vanish-early.md), by reading.

**Cause.** Archived queries count against their analyst's shares, but are not listed. A refusal for a full share asked for some to be dropped by id.

**Fix.** Both such refusals name the analyst's hundred oldest archived queries.

**Test.** `ArchiveTest.aRefusalForTooManyAnswersNamesArchivedOnesToDrop`, for the share of the disks.
