# A download of a stored relation lost rows, or mixed two versions

Found by the tester of the clients.

**How it showed.** The console's `NAME.csv` of 1,000 edges that had each been loaded twice held 500 of them. After a
`--save-as --replace`, an open page downloaded 1,000 of the 1,500 new rows. A replacement during a download gave rows of both
versions. There was no error, and a client that followed `docs/reference/api.md` did the same.

**Cause.** Pages number the stored rows, duplicates included, but the reader stopped at the data set's `rows`, which is the distinct count.
And nothing tied two pages to the same tables.

**Relatives,** found by reading the code. `accrete preview` set the rows that it showed against the distinct count, so it could show
`1, 1` as all of `1, 1, 2`. It and Python's `preview` took the columns' names from one request and the rows from another, so a
replacement in between put values under the wrong names. Neither client reads more than one page of a stored relation.

**Fix.** A stored relation's page in JSON gives its `columns`, its `loaded_rows` and a `version`, which is a hash of its parts in order.
A request that names another version gets a 404. The console names the version in every request, and both previews use the one reply.

**Cost.** Three fields and a parameter in the API. The console makes one more request for each relation. A download fails if the
relation is appended to or repartitioned meanwhile, and it repeats the rows that were loaded twice, as the page says.
`total_rows` in `preview --json` counts duplicates. `version` was optional [at first](pages-without-a-version.md).

**Tests.** `test_rows_that_were_loaded_twice_hide_no_others`, `test_a_relation_that_has_been_replaced_is_not_downloaded_in_part`,
`test_pages_of_a_stored_relation_are_of_one_version` and `test_a_preview_has_the_columns_of_its_own_rows` in the Python tests;
`DailyLoopTest.aPreviewThatShowsDuplicatesCountsThem`.

**A regression,** found by the tester of this fix. A page in JSON holds fewer values than a block, so a long `preview` in Python came short. It now reads
further pages of the same version. The test is `test_a_preview_may_be_longer_than_a_page`.
