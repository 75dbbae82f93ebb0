# The console reported a save that had not happened, and showed a draft to the next analyst

**Found by** a tester of 4719ff91, in Chromium.

| fault | cause | fix |
| --- | --- | --- |
| A query of a cancelled refresh said that its outputs were saved. | The page took `complete` for saved, but a refresh saves after its last query. | A query's status has `save`, which the leader takes from the refresh. |
| The next analyst in a tab saw the last one's draft. | Drafts stayed in memory, and on a served page in plain storage. | `session.js` deletes them when the analyst changes. |
| A used link left a tab with its former user, in silence. Nobody could sign out. | The error was dropped if the tab had a token. | The tab says so, and the header has **Sign out**. |
| A download had the former order, and a failed sort looked chosen. | The file was made before the question about formulas. | It is made again if the order has changed, and the list goes back after a failure. |
| A copy lost its time limit. | The submission did not list limits. | It lists both, and the editor has a field for each. |

**The save.** We did not turn such a query into a failed one, as a refused save does: a client may have seen it complete, and its answer is exact. Nor is the outcome stored, which would change a stored record. So `save` is `unknown` once the refresh's report has expired.
A first version looked for the refresh in the query's submission, which is emptied when the query ends. The browser's test found that.

**The drafts.** Keeping them by token would lose an analyst's work whenever a token expires. Keeping them by name is safe only if the cluster has vouched for the name, so a pasted token is now checked before the tab takes it.
Back can lead to an earlier page with a token of its own, so those tokens are deleted too.

**Two checks that d6351982 removed** had partial heirs in `test_console_impostor.py`, for one node and for a page that is a file. The new tests add what a served page stores, what is left after signing out, and a reload on four nodes after the tab's own has restarted.

**Test.** `test_console_sessions.py`.
