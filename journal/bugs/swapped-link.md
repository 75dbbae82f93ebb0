# A load read the cluster's secret through a swapped link

**How it showed.** An analyst flipped her file in an `--allow` folder between a decoy and a link to the secret, until a load read
the secret.

**Cause.** The path was checked, and the readers opened it again later. Simulations and restores did the same. Nearby, a refusal
named the files that a pattern matched beyond a link.

**Fix.** Every reader opens files through `InputVersions`. On a node that takes an `O_PATH` descriptor, checks where its file
really is, and opens that very file through `/proc/self/fd`. So a swapped parent folder is caught too. A refusal names only the
pattern.

**Test.** `LoadTaskPlannerTest.aLinkThatIsSwappedInAfterTheCheckIsNotFollowed` and `aRefusalDoesNotNameFilesBeyondALink`.
