# Python dropped a frame's named index

**Found by** a tester of 5ef20a8a.

**How it showed.** After `set_index("halo")` or a `groupby`, a load lost the ids and merged rows. As facts for `galaxy(halo)`, the frame gave its other column.

**Cause.** The client read only the frame's columns.

**Fix.** The named levels of the index come first among the columns, as `to_csv` writes them. At first a declaration that had enough columns without a level took it only by name, to keep such calls as they were.
A tester of abf34d95 showed that this still loaded `(src; dst, shared)` as `(dst, shared)`. A frame that is matched by position is now refused if the index makes it too wide.
As facts or under a declaration, a series is still only its values, since `frame["host"]` means that one column.
A tester of d16884d6 showed that a load of `groupby("halo")["mass"].sum()` lost the ids in silence, so a series that is loaded without `schema` keeps its named index too. In a dict, which names its columns itself, a series still gives only its values.

**Tests.** `test_a_named_index_is_a_column` and `test_a_series_is_stored_with_its_named_index`.
