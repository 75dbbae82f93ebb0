# Appends mixed particle types and kinds of halo, and wind cells counted as stars

**How it showed.** Suspected by the tester of the clients, and confirmed by the tests below. An append with other `--types` gave `member` and
`star` another meaning from that snapshot on. So did one from `fof_subhalo_tab` to a data set from `fof_tab`, or the reverse.
Files that were stripped of `GFM_StellarFormationTime` gave their wind cells as stars.

**Cause.** A data set did not record its types, the kind of halo was not compared, and a missing dataset was taken to mean a run with no winds.

**Fix.** `--types 1,4` also loads `only_types_1_4(snapshot)`. `PartialRelations` refuses an append that differs in that relation, or in
whether there is a `ranked`. AREPO's files without formation times give `star` only if their `Config` has no option that begins with `GFM`.

**Cost.** A data set whose `ranked` was dropped cannot be appended to. One that was loaded with `--types` before this change is taken to have
all types: an append with `--types` is refused, and one without is not. AREPO is recognised by `Composition_vector_length` or
`Nsubgroups_Total` in a header, which was tried only on made-up files.

**Test.** In `SimulationTest`, `anAppendMustChooseTheSameParticleTypes`, `anAppendDoesNotMixGroupsWithSubhaloes` and
`massesThatASnapshotLacksAreNotMadeUp`.

**Misleading advice,** found by the tester of this fix. The refusal of an older data set's usual `--types` said that it had been loaded without, and to append
in that way, which mixed the types. It now says that they are not recorded, and how to record them. `anAppendMustChooseTheSameParticleTypes` checks that.

**Later.** `only_types_*` and the guess from `ranked` gave way to [a record in the catalogue](../decisions/simulation-record.md). A data set with no record now takes no append until its
types have been stated once, which `soMustOneToADataSetOfAnEarlierRelease` tests.
