# Python changed the values of parameters

Found by the tester of the clients.

**How it showed.** With `params={"cut": mass[0]}` and masses in `float32`, `m >= $cut` left out the halo whose mass it was.

**Cause.** A parameter was sent as `str(value)`, which is `0.7` for the `float32` that is loaded as 0.699999988. For the same
reason a long double was rounded, and `b"x"`, which is how h5py gives a string, became the symbol `b'x'`.

**Fix.** A float is widened exactly, and bytes are decoded. A long double that would be rounded is refused, and so is a symbol that is not UTF-8.

**Tests.** `test_a_narrow_float_is_the_same_as_a_parameter_and_in_a_row` and the three after it in the Python tests.
