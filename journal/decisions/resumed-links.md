# Resumed links

On 200 machines, every link that broke during the flood had a starved end, and no queue had overflowed. Each break cost all 200 an epoch of about 10 s, although both ends lived and no fact needed to be lost.
A link of facts is now dialled again, and goes on from the frame that the listener names. **It has not been timed on a cluster.** The figures below are counts from tests, or arithmetic.

## The protocol

The listener names each *stream* with a random number, and counts its frames. The sender keeps each frame until a *receipt* covers it. A new connection begins with the sender's last receipt, and the listener answers with its count,
after which it takes frames from that connection only. So a frame carries no number, and none arrives twice. That matters, since one duplicate can balance a missing batch and fake a fixpoint.

A loss is reported, and begins an epoch, only if:

- the queue overflowed, or the receiver failed on a frame;
- the peer refuses connections, or has restarted and does not know the stream;
- the peer was evicted, which ends the stream for good;
- the link has failed for 15 s with no new receipt;
- a frame is missing that was let go for want of memory.

Only the lane of facts is resumed. Waves, control, parts and checkpoints mend their own gaps, and would only fill the budget.

## Receipts

A packet costs 0.2 ms of processor on those machines, and a byte 9 ns. Each of them sent 3,960 packets a second in shortest paths.

| option | packets | verdict |
| --- | --- | --- |
| a receipt for each write | up to 2,800 more a second | over half a core |
| trust TCP's acknowledgement | none | unsound: a reset discards what the receiver's kernel holds. The model's `TRUSTS_WRITES` finds the missing frame |
| only on facts that go the other way | none | large frames go direct while their credit may return by a relay, so some links would never hear |
| **as built:** the same, and a packet of its own after 1 MiB or 2 to 4 s without a ride | none while facts flow both ways; else 2% of the bytes' cost, or one for each link in 2 s | |

A receipt is 29 bytes, so it adds 0.26 µs to a write. In `ResumedLinkTest`, 5 MB with replies needed no packet for a receipt, and 8 MiB without replies needed eight. A dial takes one more round trip.
We first put the stream into the handshake, which saves that. But nodes of different builds must still be able to greet each other and say what is wrong.

## Memory

The sender keeps the caller's own array, so nothing is copied. All links together keep at most 9% of the heap's budget, which counts as queued messages. Beyond that, a link that writes lets its oldest frames go.
The listener's count shows whether any of them is missing, so retention is never needed for safety, and never makes a queue overflow. A stuck link writes nothing, so it keeps its frames and the healthy ones give way.

## Checks

`verification/model/links.pml` has three frames, three connections, a restart and an eviction, in 1.5 million states. Three of its mutants deliver a frame twice, two lose one unreported, and one resumes after an eviction.
It also refuted our claim that no loss is reported needlessly: a first dial that was given up can arrive late, and displace the live stream. The next break then costs an epoch. That needs one request to be overtaken by a whole handshake, so we left it.

`ResumedLinkTest` cuts a real connection after every byte of the handshake, of the receipts and of two frames, in both directions, and at random under TLS. In the simulator, `LINKS_ARE_RESUMED` breaks all links of three nodes in turn, for 3 s each, with no epoch.

## What is left

A link that carries waves but no facts for 5 s [still costs an epoch](../bugs/delay-taken-for-a-lost-message.md), since the stage looks stuck before TCP gives the connection up at 8 s. A shorter limit would mend that,
but every pause of a few seconds would then be followed by 200 handshakes at the node that woke. Waves would have to say that frames await their receipts.
