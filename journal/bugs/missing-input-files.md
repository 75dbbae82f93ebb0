# Files that were missing from an input were left out

**How it showed.** A second `.input` with no file, a broken link in a glob, a missing name in braces and the first of two `--from`
options all gave exit code 0 and too few rows.

**Cause.** Absence was judged by relation, globs kept only regular files, and `--from` was a map.

**Fix.** Each directive, match and name in braces must lead to a file, and every `--from` is read. A glob that matches a folder is
now an error. So is a broken link to a simulation's snapshot.
A load on the nodes, and Python, now name a relation that has no file at all (`test_an_input_with_no_file_is_named`).

**Test.** `TextInputTest.aPatternLeavesOutNothingThatItMatches`, `CommandFilesTest.everyFileOfAnInputIsReadOrNamed` and
`SimulationTest.aBrokenLinkToASnapshotIsNamed`.
