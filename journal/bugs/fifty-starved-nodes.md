# Fifty starved nodes exceeded their memory, and did not answer for a snapshot

**Found by** the check of the promises, on `9bbd18ad`. **Both faults are open,** and neither was traced. No answer was wrong, and nothing was lost.

**How it showed.** Fifty nodes with `--memory 448M` shared eight cores, and met a fault about every 20 seconds.

- After seven minutes, two coordinators held 487 and 498 MiB of anonymous memory, and were still growing. The other nodes stayed within the bound.
- Eleven nodes in turn failed to answer for one page of a snapshot of 1,706 rows, each after 2 to 18 seconds. After 130 seconds the snapshot had expired. Another took 56 seconds to read.

**Test.** There is none. The run takes 14 GB of memory, and its seed was 10303.
