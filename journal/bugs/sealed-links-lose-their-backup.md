# After a crash as links sealed, some partitions were never saved again

**How it showed.** In the same run as [another bug](epoch-forgets-what-was-saved.md), a stage of vertex elimination went on for 75 s with no new checkpoint
of one partition. A crash of its owner would have lost the whole stage.

**Cause.** A partition of a single pass begins no full checkpoint once it seals, since it is finished. Links have several fixpoints, so after a crash their stage
goes on. A partition whose backup had changed then needed a full checkpoint, and was still not allowed one.

**Fix.** A new epoch allows them again to every partition that is not known to be finished. That costs the checkpoints that were missing.

**Test.** The transcript `seal-crash-and-then-checkpoints`.
