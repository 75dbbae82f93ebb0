# The budget for a crash had no slack

**Found by** an independent review of `7143d708`, from [a run on 200 machines](../decisions/cost-of-a-loss.md) that lost 62 seconds, and 55 after a fix.

**Cause.** A stage went without checkpoints until its loss was estimated at 50 of the 60 seconds. Noticing the crash, an election, restoring and slower survivors came on top.
A slice could take 40 seconds beside 20 seconds of uncopied tables, which is the whole minute.

**Fix.**

| limit, in seconds | before | now |
| --- | --- | --- |
| the estimated cost of a stage without checkpoints | 50 | 30 |
| the age of such a stage | 50, or more near its end | 30 |
| the time that uncopied tables took | 20 | 10 |
| a slice as planned, and one key | 20 | 15 |
| a slice that is overdue | 40 | 30 |

**Cost.** Stages of 10 to 45 seconds now send checkpoints, and tables that took 10 to 20 seconds are copied.

**Test.** `CheckpointPolicyTest`.
