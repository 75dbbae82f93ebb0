# A former coordinator spliced an abandoned history into the log

**How it showed.** After the coordinators were restored from a backup, a worker with a later log became a coordinator again. When
it led, new data sets were gone and abandoned ones were back.

**Cause.** Both histories use the same terms and indexes, so Raft took the old log for a prefix of the new one.

**Fix.** A successor first drops whatever log it has, by an exchange that a deposed leader cannot complete (`Replacement`). And
every message between coordinators names its sender's position, so that logs of two histories refuse each other (`HistoryCheck`).
Each replacement now copies the whole log, and the protocol has changed.

**Test.** `ReconfigurationTest.aSuccessorDropsItsLogOfAHistoryThatWasGivenUp` and
`aCoordinatorWithALogOfAHistoryThatWasGivenUpIsRefused`; `CommittedStateTest`.
