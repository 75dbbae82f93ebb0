# Archived answers filled a share, and nothing showed their ids

**Found by** a tester of [the archives](answers-vanish-early.md), by reading.

**Cause.** Archived queries count against their analyst's shares, but are not listed. A refusal for a full share asked for some to be dropped by id.

**Fix.** Both such refusals name the analyst's hundred oldest archived queries.

**Test.** `ArchiveTest.aRefusalForTooManyAnswersNamesArchivedOnesToDrop`, for the share of the disks.

## The heap could fill before any refusal

**How it showed.** The same tester's loop of staged queries, each with 30 outputs of 24 columns, once ended a node of 512M at the 466th. The heap grew by about 9 KB for each output.

**A first fix, on a guess.** Each archived table was charged 2 KiB more. That does bring the refusal at query 211, with 68 of 128 MiB in use, but the holder had not been found.

**Cause.** A heap dump, summed by the field that holds each object, showed 22 MB in `ManifestView.listings`. Repair asks about each of a node's partitions of each table, and the view kept a set for every answer, though 23 of 24 were empty. That was 3.6 KB a table.

A second dump, with 300 rows in each output, showed a relative. Storage keeps about 520 bytes for each file that it holds, and the catalogue charges 100. On a few nodes, each holds most of a table's files.

**Fix.** A table of under 64 parts has no listing, and larger ones have smaller sets. The files of answers have a budget of their own, which grows with the number of nodes.

The tester's loop now ends in the refusal at query 211, with no exit.

**Cost.** A lone node of 512M refuses queries once answers have about 51,000 files.

**Test.** `ManifestViewTest` and `AnswerFilesTest`.
