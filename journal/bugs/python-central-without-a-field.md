# A central halo lacked its group's field

**Found by** a tester of 7143d708.

**How it showed.** Where a central's host is -1, a group's field was NaN for it, and a filter on that field dropped every central.

**Cause.** The field was joined to the `host` column as it stood. The library takes -1 for the halo itself.

**Fix.** So does the join, unless the field's key also has the halo. It costs one comparison a row.

**A fix that failed.** Without that exception, a tester found that a field with the catalogue's own `halo` and `host` missed every central.

**Test.** `test_a_central_whose_host_is_minus_one_has_its_groups_field`.
