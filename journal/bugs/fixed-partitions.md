# `--partitions` was not fixed for good

**How it showed.** A leader that was started without the option turned 128 partitions into 24, and so dropped the indexes and the clustering.

**Cause.** Nothing stored the choice. Each leader asked its own options.

**Fix.** The choice is committed with the first placement, as `FixedPartitions`. An older cluster gets that entry from the first leader whose option matches its number. Leaving the option out no longer lets the number follow the cluster's size.

**Test.** `RepartitioningTest.aFixedNumberBindsALeaderThatWasStartedWithoutIt`.
