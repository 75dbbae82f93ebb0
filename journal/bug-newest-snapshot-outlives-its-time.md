# The newest snapshot could be read after its two minutes

**How it showed.** Of sixteen snapshots of a running query, fifteen were not found after two minutes. The newest could still be
read after four, through the node that had read it before.

**Cause.** Its tables are what the next snapshot must not fall behind, so they are kept until there is a next one or the query
ends. The leader forgets the snapshot on time, but a node that has its list of parts goes on reading them.

**Fix.** None. The tables cannot be deleted without breaking promise 5, and their rows are right and labelled. Refusing the pages
would free nothing, and would cut off a slow reader.

**Test.** None.
