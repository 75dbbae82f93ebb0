# A relation's name ended every leader

**Found by** an independent review of 7143d708.

**How it showed.** A load of a relation called `version 2 of halo` ended two nodes of three. Two stored rows under a name with a
longer number ended the leader after every restart, so that nobody's data could be read.

**Cause.** A query's inputs are keyed by names whose prefixes give their roles. No name in a program has a space, but the query
that clusters a load used the stored relation's name as it was, and that may be any text. `tombstones of 17` was exposed too.

**Fix.** Such a query's inputs now all begin with a role, so that a user's text is never at the start of a key. A conversion that an
earlier build left in the log [fails alone](one-item-ends-the-leader.md), and is begun again.

**Not chosen.** Refusing odd names would break loads that work, and rescue no cluster. A record in place of the key would need a
migration of submissions and recipes, and separates nothing more.

**Cost.** A load that an upgrade interrupts while it is being clustered is stored as it came, and converted later.

**Test.** `OddNamesTest`.
