# A galaxy's field was looked up at the snapshot of its infall

**Found by** a tester of 5ef20a8a.

**How it showed.** `rows("infall", ["galaxy", "catalogue.mass"])` gave NaN for every galaxy, and a filter on that field left them all out.

**Cause.** A field is joined on all of its leading columns that the rows have. The `snapshot` of `catalogue` is the halo's, and that of `infall` is an event's.

**Fix.** A simulation's ids name their snapshots, so its `catalogue` is joined on the halo alone. For any other relation both readings are possible, since some finders keep one id through time. So the query fails, and names both remedies,
if a `galaxy` is joined to a `halo` or `id` that the field has only at other snapshots. Testing whether each id has one snapshot would be a guess: a field that was measured at one time passes that test.

**Cost.** Such a join reads the field once more, and a sparse field of that kind needs a column renamed.

**Tests.** `test_the_catalogue_is_joined_by_halo_alone` and `test_a_galaxys_field_is_not_looked_up_at_another_snapshot`.
