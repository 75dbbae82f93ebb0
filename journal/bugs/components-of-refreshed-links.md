# Components over refreshed links could not be planned

**Found by** a tester of `5ef20a8a`, on real processes.

**How it showed.** Once a refresh had taken rows from saved two-way links, components over them failed with "No value present".

**Cause.** The check that stored links go both ways always cached its verdict beside them. Links with tombstones are derived by the query, and have no stored table to cache it beside.

**Fix.** The verdict on such links belongs to the query. So each query repeats the check until the tombstones are merged away.

**Test.** `test_refreshed_links.py`, which also closes a link in one direction only.
