# A short manual

**The problem.** Each fix had added a sentence where it landed. Before release 0.2.0, `wc -w` counted 41,800 words in `docs/`, 6,700 in the changelog
and 3,650 in the architecture. Known defects took more than half of the README's 1,640. Many facts were stated three times: that a third copy follows a load
was in the operator's guide, the command's reference, the backup page, the glossary and the architecture. Some had gone out of date: one page listed the journal among the release's files, and another called a passing drill a failure.

**The options.**

| option | outcome |
| --- | --- |
| Only remove repeats. | Not tried alone. Most of the length was thresholds and edge cases that were stated once. |
| Generate the reference from `--help` and the OpenAPI file. | Not built. `--help` alone has 7,900 words, and readers already have both. The pages now point to them, and keep what connects the commands and requests. |
| Keep what a user can act on, and move the rest. | Chosen. `docs/` fell to about half, the changelog to 2,000 words, and the architecture to 1,800. |

**The rule.** A fact stays if it changes what someone types, buys or expects. An input that is refused with a clear message needs no sentence of its own.
A threshold that nobody can set, or observe, went to [a list in this journal](../runs/thresholds-in-0.2.md). The simulator's page, of 2,700 words, went whole to
`verification/`, so that part of the fall is only a move.

**What it costs.** [The list of promises](../runs/verdicts-before-0.2.md) was drawn from the long manual, and has clauses that no page now states. They are still checked.

**What the rewrite found.**

- The long changelog had about twenty breaks and wrong answers among its fixes, outside its tables of upgrade steps. One was that `--only` replaces `.only`. Each now has a row.
- After a change of version, `bin/accrete` would have copied the old `accrete-cli` jar into the runtime beside the new one, since it matched the same pattern. The build now deletes it first.
- The examples of the documents at `d8849938` were run against this release. Of 15 pages, 12 pass unchanged. The API's page sends a whole token over plain HTTP, which is a listed break. Two pages run, but show
  an index in `explain` or `views` that is no longer built, so the changelog gained a row.
- With numpy and pytest but no pandas, one Python test still failed, since it called `preview`. It now reads the rows without pandas.
- Error messages name sections of the manual, and nothing checked them. `DocumentsTest` now does.

**For release 0.3.0,** the changelog had grown back to 6,500 words, and the architecture to 2,600. Two thirds of the changelog told users what to run again, load again or change.
That went to [one page](../../docs/operations/upgrading.md), ordered by the release that a reader has. The list of 0.2.1's other fixes became six lines, since [each bug has an entry](../README.md#bugs).
The architecture now has only the two ways of running work, and their recovery. Its table of further mechanisms became [a page for looking things up](../../docs/internals/mechanisms.md).
So the architecture names 19 classes where it named 43 at `4719ff91`, but **the engine has more mechanisms than it had then,** and not fewer.
