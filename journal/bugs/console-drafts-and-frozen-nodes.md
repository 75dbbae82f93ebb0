# Five small faults of the console

**Found by** a tester of 7143d708, in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| **Back** showed another query's draft. | A tab had one draft. | Each visit to the editor in the tab's history has its own. The last 50 are kept, or fewer if the tab's storage is full. |
| **Run** waited 31 seconds if the page's node had just frozen. | A costly request had only its long time limit. | The page asks that node for `/health` meanwhile, and goes to the next node after 1.5 seconds of silence. |
| A query's page did not say that it had saved. | The API did not say so either. | `GET /queries/ID/submission` gives `save_as`. |
| A copy with `--only two` named the wrong output. | The verdict listed the program's own outputs. | It lists the chosen ones. |
| A download held the symbol `=1+1`, which a spreadsheet runs. | Quotes do not stop that. | The page asks whether the file is for a spreadsheet. An apostrophe in every download would have changed the data of those who load it again. |

**Test.** `test_console_drafts.py`.
