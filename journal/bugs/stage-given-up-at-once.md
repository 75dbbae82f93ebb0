# A stage was given up although the holders of its input were back in two seconds

**How it showed.** A wide seed of the simulator killed two workers together, and restarted them two seconds later. A query lost a stage of 61 seconds.

**Cause.** `LostTableHandler` dropped a derived table as soon as no live node had one of its parts, unless its sources were away too.

**Fix.** While any node is away, a running stage keeps its inputs for a quarter of its age, and for 30 seconds at most. If the holders never return, that time is lost as well.

**Test.** The drill `HOLDERS_BACK_AT_ONCE`.
