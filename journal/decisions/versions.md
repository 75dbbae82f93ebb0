# A change that destroys something names its version

## The problem

Three faults had one cause: the leader could not tell a decision that was made now from one that was made about older data.

- A slow `--save-as box --replace` ran while `box` was dropped, loaded and derived anew. It then overwrote the new relation, and exited with 0.
- A drop or a replacement [acted again](../bugs/drop-repeated-much-later.md) once its receipt had gone, if its client had drawn the id.
- A limit or a drain with no id [acted again](../bugs/request-without-an-id.md) behind a proxy.

Four mechanisms had been built around this, each for the gap in the one before: receipts, tickets with a detector of pauses, a megabyte of old
drops' receipts, and dated ids. All of them measured *time*. None could help the slow save, whose request was not late at all.

## The choice

Each change takes the next number from one counter in the catalogue. A drop, a replacement, a limit or a drain names the version that it was decided on,
as with HTTP's `If-Match`. Tickets, `PauseDetector`, dated ids and the old receipts are deleted. Receipts stay, for 30 minutes, with one job: to tell a client
whose reply was lost that its change succeeded. Without them its repeat would get a 412 for its own change.

These were weighed on paper. Only the chosen one of each was built.

| question | not chosen | chosen |
| --- | --- | --- |
| Where do numbers come from? | A counter in each data set starts again when the name is used again. Table ids never repeat, but change when tables are stored anew. | One counter for the cluster. |
| What must be unchanged? | The whole data set, as a strict `ETag` has it. Then two saves of different relations into `box` could not run side by side, and programs that do so would break. | The relations that the change destroys. Versions are ordered, so a relation passes if it last changed at or before the version named. |
| What about a relation that is absent? | Letting it pass. A late replacement would then bring back a relation that had been dropped. A tombstone for each name grows without bound. | One number for each data set, its last drop. It can refuse a replacement needlessly only if another relation is dropped between the reading of the version and the submission. |
| What does a save compare when it ends? | The client's version again. Then a drop of any other relation, during hours of work, would refuse it. | The exact versions of its own targets at its acceptance, and the data set's first version. |
| What is a query whose save is refused? | `complete`, with a field that says so. Every existing client would take its outputs for saved. | `failed`, with its outputs kept. |
| Where does the version travel? | Only in the header, which the request's checksum does not cover. | In the header or in the address. Our clients use the address. |
| Does a client read the version again after a 412? | That would turn every late request into a fresh one. | No. The user decides. |

Two changes have no version, and needed something else once dated ids had gone:

- **A commit** cannot act twice, since a load's number is never used again. But a repeat after 30 minutes would have been told "not found", although the load had been committed.
  Aborted and abandoned loads now leave a receipt. A load that has neither an entry nor a receipt gets a 503, which promises nothing.
- **A revocation of all of an analyst's tokens** would revoke newer ones. Asking for a version would put a step in the way of an emergency. The policy keeps each revocation for good, so its receipt now stays too.

## What it costs

Medians of 40 calls from Python, in milliseconds, on three nodes of one machine, with the old and the new build in turns. The machine was shared (load average 40), so
differences of 20% mean nothing. The new build also had the other changes of the same day.

| | old, four runs | new, four runs |
| --- | --- | --- |
| a drop | 32.6, 35.2, 22.2, 27.9 | 25.1, 18.3, 24.8, 21.8 |
| a load of two rows | 99.2, 112.9, 70.0, 88.0 | 93.1, 72.4, 79.4, 78.6 |
| a query that replaces | 99.2, 110.0, 76.0, 85.9 | 99.2, 74.4, 83.0, 84.6 |
| a plain query | 83.9, 89.2, 61.7, 70.0 | 91.4, 71.0, 78.8, 77.5 |

The counts are firmer than the times. A drop or a replacement makes two requests as before, but the first is now a read and not a commit. A load makes one request
and one commit fewer. A plain query makes the same requests.

## Under faults

A fault run on six processes was stopped after 14 faults and 32,959 requests, for lack of time. After each replacement, a client sent a drop that named the version before it.
Of those, 22 were answered with a 412, and none acted. The checks of 21 promises passed. The other one found a query that was still running when the run was stopped.

## What went wrong on the way

- The fault check's reader of records matched a submission by its exact address. With `?if_match=` added, it would have passed over the first reply to every replacement, and no test would have failed.
- The first test of the slow save ran the same program twice, and failed because the "quick" query had not saved anything yet. A program with no input made it quick.

## What remains

A copy that came after 30 minutes was at first taken for a new request, which [fingerprints](../bugs/request-repeated-after-its-receipt.md) have since mended. A drop of all cached views at first needed no version, so as not to break scripts to protect a cache. But a held copy then acted where the old release had turned it away, so it needs one like any other drop. A revocation with no id acts again. Tickets used to stop some of these while a node held the copy.

**Tests.** `LateCopiesTest`, `SlowSaveTest`, `HeldUpRequestsTest`, and the late drops of `ReplacingAnalyst` in the fault check.
