# Text pages of the API changed symbols

**How it showed.** Bytes that are not UTF-8 were replaced, so different rows arrived equal.

**Cause.** The page was built from decoded strings.

**Fix.** It is built from the symbols' bytes.

**Test.** `test_a_page_of_text_has_the_bytes_of_its_symbols` in the Python tests.
