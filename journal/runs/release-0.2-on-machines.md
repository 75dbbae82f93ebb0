# Release 0.2 on separate machines

**The questions.** One machine has neither the disk for these sizes, nor the costs of bytes and hops.

1. Does lineage over 500 million rows a machine survive the loss of one machine in six, and what does a row then cost?
2. How long does the main job take with a machine lost, beside `d8849938` on the same eight machines?
3. How fast do 30 GB of wide rows load from Parquet files on the nodes?
4. Do the promises hold when whole machines lose power or are cut off?
5. Once those are known: what do 30 billion rows take on 200 machines, where hops and broadcasts may dominate, and do 1,000 nodes still work?
