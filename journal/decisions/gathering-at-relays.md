# Gathering thin frames at relays

**Decision.** Relays gather the rows of every recursion whose frames would be small, and not only values that improve. A node that is short of time asks its peers for fewer packets. TCP's acknowledgements are delayed, and checkpoints are packed to the bit.

## The questions for real machines

On 200 machines the flood of components sent 636,000 packets from each, which cost more processor time than its rules did. How many of them go if relays gather the flood's rows, as they do those of shortest paths?
What do credits and TCP's own acknowledgements add? A packet costs next to nothing on loopback, and on 64 machines the flood's frames are large enough to need no relay. So only about 200 machines can say.

A second question followed from the answer. A slow machine sent a fifth as many frames as the others, but received as many. Does the cluster gain if such a machine asks its peers for fewer packets?

## Each change by itself

These are the first 48 s of a query on 200 machines of two cores, with 30 billion edges of the deep forest and TLS. Moves by backlog were off. The switches are in the commits whose subjects begin with "Try".
Equal settings differed by up to 40% between runs, since a few slow machines set the pace. So trust the packets and the bytes more than the joins.

| the flood | billion joins | thousand packets from a machine | packets for a million joins |
| --- | --- | --- | --- |
| relayed as bytes, with cold code | 3.6 | 68 | 3,800 |
| the same, warm, with delayed acknowledgements and packed checkpoints | 7.5 | 104 | 2,800 |
| gathered at relays, with packed checkpoints | 7.8 | 64 | 1,640 |
| **the same, with delayed acknowledgements** | **10.6** | 71 | 1,340 |
| the same, holding a whole share and not half | 9.8 | 69 | 1,400 |
| the same, holding a quarter | 11.1 | 93 | 1,680 |

| shortest paths | billion joins | thousand packets | checkpoints' bytes for a join |
| --- | --- | --- | --- |
| as before | 2.8, 4.0 | 134, 140 | 10.9, 11.0 |
| packed checkpoints, and credit held back for longer | 3.7 | 140 | 7.8 |
| **the same, with delayed acknowledgements** | 3.7 | **111** | 7.8 |
| the same, holding a whole share | 3.0 | 85 | 7.7 |
| the same, holding a quarter | 2.7 | 127 | 8.0 |

- **Gathering** halves the flood's packets. It costs a second packing, and a row is then always sent twice. So rows go directly once a departure has two vectors for each member, as on 64 machines. That threshold is counted: a packet costs 0.18 ms, and relaying a row about 0.1 µs.
- **Acknowledgements** were half of all packets, since each link carries frames one way. Linux can be asked to delay only every second one. One connection for both directions would save the rest, which we put at 3% of the processors, and did not build.
- **Credit** was returned at once when it passed 21 KB, even on links whose window is 585 KB. Holding it back for longer saved no packet that we could see, and was taken out.

## The receiver's pace

The wanted rest grows from nothing, once a node's workers are busy for some share of the time, to a multiple of 56 ms. It rides on the link's receipts. A write of 64 KB never waits.
To cancel the machines' noise, all nodes changed their setting every 6 s within one query. Each figure is the rate of joins in a setting's turns, over the mean of the turns around them.

| setting | the flood, 6 or 7 turns each | shortest paths, 5 or 6 turns each | the slowest machine in shortest paths: packets a second; processor share computing |
| --- | --- | --- | --- |
| no pace | 0.90 | 0.99 | 1,300; 40% |
| from 60% busy, up to twice | 1.02 | 0.93 | 1,140; 46% |
| from 60% busy, up to four times | 0.98 | 1.08 | 1,120; 45% |
| from 40% busy, up to twice, holding 0.35 of a share | 1.08 | 1.08 | 1,190; 39% |

So the pace gains the flood about a tenth, and its gain in shortest paths is within the noise. We chose 50% and twice. Resting the busy node's own links too [gained nothing](../runs/200-machines-with-less-work.md#the-answer), in four turns of each setting.

## Wrong guesses

- That a slow machine would get fewer frames by itself, as [the earlier entry](departures.md) says. Its backlog is too small a part of all that circulates to slow the others' departures.
- That fewer packets would bring the flood near its processors' limit. The mean machine only became idler. A machine that loses a third of its time, or whose memory is three times as slow, then sets the pace with its rows alone.
