# Replacing a sick coordinator gave one rack the majority

Found by an independent review of `7143d708`.

**How it showed.** Three racks had three, two and one machines. A disk in the second hung for a minute, and its vote went to the third machine of the first rack. The loss of that rack then stopped the cluster.

**Cause.** A successor was bounded by its host alone. After a death the cluster soon shrank to three coordinators, which hid the mistake. But a sick node still counted towards five, although it could not be given a vote.

**Fix.** While the other coordinators are in three racks, no replacement, drain or addition gives a rack a third vote. The cluster does without the vote instead, and shrinks to three. A sick worker no longer counts towards five.

**Cost.** Such a cluster has three coordinators until the node is well.

**Test.** `CoordinatorGrowthTest.noReplacementGivesARackTheMajority`.
