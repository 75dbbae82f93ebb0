# Included programs merged their relations of one name

Found by the tester of the engine's answers.

**How it showed.** `shortest-routes` beside `breadth-first` completed with a route that did not start at the source. `descendants`
beside `overlap-trees` gave a halo two descendants. `main-branch` beside `infall` also wrote the main progenitors of the hosts' trees.

**Cause.** Two declarations with the same columns became one relation, even if both files derived it for their own use. The
library had two meanings for `depth`, and three for `descendant`. A user's helper called `tree` or `visited` merged in the same
way. `infall` added its hosts to the `traced` that all programs share.

**Fix.** `ClashingDefinitions` refuses two files that each declare, derive and use a relation, unless their rules are the same.
A file still adds rows if it has no `.decl` for the relation, has an `.input` for it, or makes no use of it. The check is part of
linking, so the stored texts of earlier queries still compile. In the library, `shortest-routes` has `tight_depth`, the `-trees`
programs declare `descendant` and fail if a halo has two, and `infall` traces hosts in an instance of its own.

**Cost.** A program that repeats another file's `.decl` in order to add rules, and also reads the relation, is refused until the
`.decl` is removed. A program with no options is parsed once more. `infall` traces a halo twice if it is in the trees of both a
galaxy and a host that is not itself asked about. Times were not measured again.

**Test.** `LinkerTest.twoFilesMayNotEachDefineARelation`, and in `LibraryByReferenceTest` `aRouteIsTheSameBesideABreadthFirstSearch`,
`aSecondDescendantFailsTheQuery` and `theHostsTreesAreNotAmongTheGalaxiesMainProgenitors`. `rulesMayBeAddedToAnotherFilesRelation`
and `anyTwoProgramsCanBeIncludedTogetherUnlessBothLinkHaloes` hold what must not be refused.

**A gap,** found by the tester of this fix. A user's `tree` still merged with the library's if it was declared in one file and used in another, or
only by `--only`. Those uses now count, for a relation that the library does not output. One that it outputs is taken to be added to, as before.
The test is `aRelationIsNotMergedWithALibrarysHelperWhereverItIsUsed`.
