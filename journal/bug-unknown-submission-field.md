# The API ignored a misspelt field of a submission

Found by the tester of the clients.

**How it showed.** `"params": {"n": "2"}`, in place of `parameters`, gave a complete answer for the default value of `n`.

**Cause.** Requests were read as leniently as replies are.

**Fix.** A request to `/queries` or `/explain` with an unknown field gets a 400 that names the field.

**Not changed.** The bodies of other requests still ignore unknown fields, and so does a submission's `program`, which may be a whole entry of the library.

**Test.** `JsonTest.aMisspeltFieldOfASubmissionIsRefused`.
