# Adding nodes failed a running backup

**Found by** two testers of 7143d708.

**How it showed.** The backup said that a relation "was dropped or replaced", though nothing had changed. A refresh had taken rows from that relation.

**Cause.** A pin holds only while some data set has the source of its tables. The rewrite after repartitioning applies tombstones, and so gives the relation a new source.

**Fix.** That rewrite makes the pins of the former tables unconditional. The pins of pages are named after the relation and its version, and no longer after the source.

**Cost.** If the relation is then dropped, its former tables stay until the backup ends or the pin expires.

**Test.** `test_kept_tables.py`.
