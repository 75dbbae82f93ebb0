# A filter read a generator twice

**Found by** an independent review of 7143d708.

**How it showed.** With `where="a in ids or b in ids"` and a generator for `ids`, rows were missing. `id in d` took a dict's values.

**Cause.** Each use of a list became a relation, and each read the object again.

**Fix.** An iterator or an Arrow reader is read once, and a dict gives its keys, as in Python. It costs one copy of the list.

**Wrong guess.** One relation for each name is not enough, since two uses may have different types.

**Test.** `test_a_list_may_be_used_twice`.
