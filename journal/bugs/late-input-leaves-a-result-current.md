# An input that was loaded after a save made nothing stale

**Found by** an independent review of 7143d708.

**How it showed.** A program had `.input seed` and a fact of `seed`, and was saved before `seed` was loaded. Afterwards, queries got the old rows with no note.

**Cause.** A recipe listed only the relations that were found. Linking and binding can both do without one.

**Fix.** `Recipe.lookups` lists each place where a needed relation was looked for in vain, and `Staleness` checks them. They follow from the linked text, so the leader works them out
for older recipes when it first opens them, and a node does so when it restores an older backup. A save's own outputs do not count, or it would be stale at once.

**Cost.** The first leader after the upgrade compiles every saved program. It spends up to two seconds on that before it serves anybody. Any recipes that are left follow in its next steps.

**Tests.** Python's `test_refresh_inputs.py`, `RecipeLookupsTest` and `OldRecipesUpgradeTest`.
