# The console did not notice flipped bits on plain HTTP

**How it showed.** With one character changed on its way, the console showed another data set's rows, showed a wrong value, or ran another program.

**Cause.** It used none of [the checksums](unchecked-http.md) that the command and Python use.

**Fix.** Without TLS, `checksum.js` adds both checksums to each request of the API, and checks the reply's. A mismatch counts as no answer, so the request is sent again. Nodes let the
header cross origins. It costs a CRC-32 in the browser. The console's own files are fetched by the browser, and only TLS can guard those.

**Test.** `test_neither_damage_nor_a_forged_refusal_changes_what_is_read` and `test_a_damaged_program_is_not_run`, in `test_console.py`.
