# Some entries of the catalogue were charged twice, and others to nobody

**Found by** an independent review of the design at 7143d708, which traced several outages to it.

**How it showed.** Three budgets each listed the entries that they counted, counted again every second or so, and were told of additions in between from a dozen places.
An open load and a drop's receipt were in two budgets. A backup's pin was in none, though it lists every table of its data set, so unfinished backups were bounded in number but not in bytes.
Nor were the tables that only a refresh or a backup kept alive.

**Fix.** `Charges` is told of each entry as the leader's catalogue takes or loses it, and gives it one analyst and one account. Its switch is exhaustive, so a new kind of entry does not compile until it has an owner.
A table is charged to one of the entries that hold it. The budgets now only read those accounts. Backups' pins share a thirty-second of the budget for queries.

**The cost.** The leader keeps a small set of holders for each table.

**Not changed.** A backup whose task is refused keeps its pin until that expires, since the task may succeed at another node. The pin now counts against its analyst.

**Test.** `ChargesTest`.
