# An append can take another run with equal parameters

**This is open.** It was known when [the record](../decisions/simulation-record.md) was designed, and an independent review of 7143d708 listed it as a wrong answer.

**How it shows.** `--append` takes snapshots of another run if every recorded parameter and count is equal, and the folder has none of the loaded snapshots. It also
misses a rewrite outside the sampled values, and believes the `--types` that are stated for a data set with no record.

**Cause.** A snapshot's files name neither their run nor the snapshot before them.

These fixes were weighed on paper, and none was built.

| fix | why not |
| --- | --- |
| Refuse without a loaded snapshot in the folder. | Runs delete or archive old snapshots, so this refuses sound appends. With an option to consent, the wrong append passes as before. |
| Record the folder's path. | Sound runs are moved and staged, and a second run is often written where the first was. |
| Digest every byte. | It would catch each rewrite, but every append would read the whole run. |
| Check that the new haloes share particles with the last loaded ones. | This is the one left to try. It needs a query in each append, and a threshold that holds across large gaps. |

**Test.** An expected failure in `SimulationSurveyTest`.
