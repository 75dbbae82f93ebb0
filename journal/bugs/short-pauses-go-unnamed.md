# A node that was stopped for 9 ms in 10 was not called sick

**Found by** [a run of the sick nodes' scenarios](../runs/sick-nodes-in-0.2.md#pauses-of-9-ms), in which queries took five times as long.

**Cause.** The speed test counts the whole process's processor time, and stopping and continuing every thread takes much of that. We measured a node whose test ran for 4% of the time, while its process got 29%.
That gave a speed of 0.11, against a busy peer's 0.43, and one result within a factor of four clears a node.

**Fix.** The kernel says for how long the test's threads ran or waited to run. For the rest of the time they were stopped: about half on that node, and none on its peers. The process's share is reduced by that fraction.

**Result.** Four nodes on two cores ran an endless query. The node was named after 14 s in both runs without the fix, and after 4 and 5 s with it, once for its disk. One verdict was at 25% of the others' speed, so the margin is still thin on starved cores.

**What remains.** We ran the speed test in four small processes on two cores, each with one busy thread, and stopped one of them for 9 ms in 10. It was stopped for about 70% of the time, and yet got as much processor time as some of its peers, which had to queue.
Its speed was 0.14 to 0.27 in seven tests of eight, and theirs 0.12 to 0.43. With all four on one core it was no slower at all.

On those figures, discounting the whole speed by the stopped share would name the node on two cores. But it would also make a node that is stopped for half of the time four times slower than an idle peer, where the manual lets it keep its work. It was not built.

**Test.** `SpinTest` holds the measured shares, and `andThanAStarvedPeer` is expected to fail. No test pauses a real process, since its outcome would depend on the machine's load.
