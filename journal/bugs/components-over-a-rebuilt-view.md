# A second query split the first one's components

**How it showed.** With no fault, one tree of 20 million vertices was reported as 716,657 components. The graph was
eliminated in slices, its links were a cached view, and another query built that view again meanwhile.

**Cause.** Every slice contracts the links anew, and keeps the rows of its own vertices. That is right only if all get the
same contraction, which depends on the order and the partitions of the links. The slices' tables were found by name, and the
view could become another table under its name.

**Fix.** All tables of a components problem are named after the ids of the links' tables (`ComponentsProblem.over`), so other
links get other slices. Of two queries that seal one view the first stays, and a query [keeps the view that it began
with](appends-restart-a-query.md). If the links are lost, the slices are made again, as they were before. The other
derived tables were read for the same mistake. An increment of an index is named after its base's id, the labelling after the
forest's ids, and the giant after its pivot and now its links. The rest hold rows that the program alone decides.

**Test.** `PlannedComponentsTest.floodsAreNotMixedWhenAnotherQueryRebuildsTheirLinks`. The random programs of
`PlansAgreeTest` and `PlannedComponentsTest` now have cached tables dropped and rebuilt between stages, and
`answersOverViewsThatComeAndGoAreTheReferences` finds the bug when the fix is taken out.
