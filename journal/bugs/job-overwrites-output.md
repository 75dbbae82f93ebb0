# A job overwrote its script's output

**Found by** an independent review of 7143d708.

**How it showed.** Under `accrete job ... >file 2>&1`, the row 1234567890123 became 67890123, with exit code 0.

**Cause.** Each machine opens the file to append. The launcher, srun and the calling shell went on writing at their own offset.

**Fix.** The launcher sets the append flag on its standard streams. Their copies in the other processes share that flag.

**Not chosen.** Opening the file again would leave the calling shell's next line to overwrite it. Sending everything through srun
loses the output with the first machine.

**Cost.** None.

**Test.** `SlurmJobTest.nothingOverwritesTheScriptsOutput`.
