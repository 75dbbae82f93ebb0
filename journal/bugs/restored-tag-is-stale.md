# The backup of a tag carried changes that came after the tag

**Found by** a tester of 7143d708.

**How it showed.** A result was saved and tagged. Its input then grew and was dropped. The tag's backup restored the result as stale, and queries of it were refused.

**Cause.** A tag shares its recipes with its data set, and a drop writes into a recipe why it is stale.

**Fix.** The restore of a tag forgets those changes if the tag had the recipe's inputs as they were read. This also mends the backups that exist.

**Test.** `test_a_tags_backup_knows_nothing_of_later_changes` in Python's `test_refresh_inputs.py`.
