# A torn entry stopped the only coordinator for good

**How it showed.** After a power cut in the middle of an append, the log never opened again, though the entry had not been
acknowledged.

**Cause.** A lone coordinator accepted no damage at all, since nobody could give it back what it cut off.

**Fix.** A bad entry with no good one behind it is a torn write, and is cut off. For anything else a lone coordinator still waits,
but says why, and `trust-this-disk` accepts the loss. Rot in the very last entry cannot be told from a torn write; a copy is kept,
and Ratis follows each commit with another entry.

**Test.** `LogRecoveryTest.theOnlyCoordinatorDropsATornEntryAndKeepsACopy` and
`theOnlyCoordinatorGivesUpCommittedEntriesOnlyOnTheOperatorsWord`.
