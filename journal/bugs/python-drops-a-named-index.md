# Python dropped a frame's named index

**Found by** a tester of 5ef20a8a.

**How it showed.** After `set_index("halo")` or a `groupby`, a load lost the ids and merged rows. As facts for `galaxy(halo)`, the frame gave its other column.

**Cause.** The client read only the frame's columns.

**Fix.** The named levels of the index come first among the columns, as `to_csv` writes them. A declaration that has enough columns without a level takes it only by name, so such calls give the same rows as before.
A series is still only its values, since `frame["host"]` means that one column.

**Test.** `test_a_named_index_is_a_column`.
