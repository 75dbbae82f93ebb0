# Python loaded labels in place of values

**How it showed.** A frame with two columns named `mass`, as `pandas.concat` can make, was loaded as the symbol "mass". A column that was
a dictionary, as `DataFrame.to_dict()` gives, was loaded as its keys, and a string as its letters.

**Cause.** Anything that could be iterated was taken for a column.

**Fix.** Repeated names are refused, and so is a column that is a frame, a dictionary or a string, unless the declaration leaves it out.

**Test.** `test_two_columns_of_one_name_are_refused` and `test_letters_and_keys_are_not_taken_for_a_column` in `test_rows.py`.
