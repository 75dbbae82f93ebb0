# A replaced coordinator warned that its log "is out of use: its server stopped"

**How it showed.** Under kills and drains, nodes logged that warning with no harm. It mostly came 15 to 25 seconds after the start of a node that had been a coordinator.

**Cause.** A coordinator that was replaced while it was away still has a log that names it, so it stands for election. The leader answers that it is no member, and [Ratis closes itself](replaced-coordinator-exits.md). That is as it should be, but it was reported as a failure of the log. The test plays that sequence. The runs' logs fit it, but do not say why Ratis stopped.

**Fix.** Ratis reports that reason, and the node now logs that it has been replaced. The warning is kept for every other stop. It costs nothing.

**Test.** `LogUpkeepTest.aReplacedCoordinatorThatReturnsSaysWhyItClosesItsLog`.
