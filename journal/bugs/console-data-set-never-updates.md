# The console's page of a data set never changed

**Found by** an independent review of 7143d708.

**How it showed.** After an append, an open page had no notice that a saved relation was stale, and downloaded its rows as usual.

**Cause.** The page asked for the data set only once.

**Fix.** It asks at every refresh, and draws each changed relation again. A stale relation's download says so in its name.

**Cost.** One more request at each refresh of an open page.

**Test.** `test_an_open_data_set_follows_its_changes`.
