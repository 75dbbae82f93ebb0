# The API ignored a misspelt field of a submission

Found by the tester of the clients.

**How it showed.** `"params": {"n": "2"}`, in place of `parameters`, gave a complete answer for the default value of `n`.

**Cause.** Requests were read as leniently as replies are.

**Fix.** A request with an unknown field gets a 400 that names the field.

Nested objects may still have more fields, since clients pass on whole entries of earlier replies, such as a program of the library. So may a check of a program, the start of a load and the commit of a backup, where no misspelt field can change rows.

**Test.** `JsonTest.aMisspeltFieldOfASubmissionIsRefused` and `soIsOneOfAnyOtherRequest`.
