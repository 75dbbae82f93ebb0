# Binding a program took quadratic time on the leader's control thread

**Found by** an independent review of 7143d708, by reading.

**How it showed.** A program with 500 stored inputs and 500 others visited a million relations, rules and facts. A data set may have tens of thousands of relations, and the leader does nothing else meanwhile.

**Cause.** `DatasetEntry.find` searched a list, and loads, saves and bindings call it for each relation. Each input also searched all facts, and all rules for a message that is seldom needed.

**Fix.** A data set keeps its relations sorted, and `find` is a binary search, which mends `checkAddition` and the other callers alike. The relations that have facts are collected once, and the message is made only for a refusal.

**Test.** `BindingCostTest`, which counts the visits.
