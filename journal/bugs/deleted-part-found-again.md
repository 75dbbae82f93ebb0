# A node warned that a part was unusable when it had just deleted it

Found in the logs of a check from outside.

**How it showed.** In [the check from outside](../runs/checks-on-one-machine.md), healthy nodes warned 17 times that a file was missing, each time just after partitions had moved.

**Cause.** The scrubber lists the folder on another thread. If a spare copy was deleted after the folder had been read, and before the scrubber heard the outcome, the file was taken for
one that an earlier process had left. Its check then failed. It never counted as a copy, but a node that wanted the part back did not fetch it until that check had failed.

**Fix.** `LocalParts` ignores what a listing says of any file whose deletion overlapped it. If the deletion failed, the next listing finds the file.

**Test.** `ScrubberTest`. Its first two cases failed without the fix. The history that showed the warning was not run again.
