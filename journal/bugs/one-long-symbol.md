# One long symbol in many rows failed a query

**How it showed.** One symbol of 512 KiB in 20,000 rows, on 64 partitions, failed with "one batch of its rows holds more than 18 MiB of long symbols".

**Cause.** A buffer is flushed as one batch for each partition, each batch repeats the symbol, and `FrameWriter` failed a step that wrote too much text.
So the true limit fell as the cluster grew.

**Fix.** Past that amount, batches keep their symbols as ids and wait for credit. They count as sent, so generations and termination wait for them, and the
worker produces nothing more for their level meanwhile. Other queries are unaffected.

**Test.** `OutboxTest.batchesOfOneLongSymbolWaitForCreditButCountAsSent`.
