# The console left out sizes, truths and the chosen order

**Found by** an independent review of 7143d708.

**How it showed.** `.printsize` showed nothing under "this is the exact answer". A true relation with no columns was an empty table. A
download ignored **Sort by**.

**Cause.** The page never read `sizes`, drew only cells, and read the rows again for each download.

**Fix.** It lists the sizes, says whether a relation with no columns holds, and downloads the rows as they are sorted. It costs nothing.

**Tests.** `test_sizes_and_relations_without_columns_are_shown` and `test_a_download_has_the_chosen_order`.
