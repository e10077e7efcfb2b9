# A cut of the congestion window is judged one round later

## The problem

When the datagram's header grew by 8 bytes, `UdpPipeTest.senderBacksOffOnASlowLinkAndStillFillsIt` overflowed its link by 1,046 KiB, against a limit of 1,024. The first guess was
that the larger header had used up the test's margin. It had not: over 13 sizes of datagram the overflow was 352 to 416 KiB eleven times, and about 1,000 twice.

A trace of the rounds showed why. `Outflow` undoes cuts that do not end the loss, and then tolerates that loss for 256 rounds. A window of 36 KiB lost 27%, and was halved. The next round
still repaired what the large window had lost, 12%, so the cut was called useless. From then on the sender took its own overflow for the path's.

## The change

Cuts are no longer called useless in the round that directly follows one. The window stays as it is, and the next round decides. Comparing the two rounds' losses instead was
considered and not built, as it needs a threshold that noise can cross.

KiB overflowed in a transfer of 4 MiB, least and most of 13 sizes of datagram, in virtual time:

| link: MB/s, queue, one-way delay | before | after |
|---|---|---|
| 5, 6 ms, 1 ms | 352 to 1,046 | 352 to 416 |
| 5, 2 ms, 1 ms | 212 to 630 | 212 to 327 |
| 5, 20 ms, 1 ms | 214 to 808 | 205 to 338 |
| 20, 2 ms, 2 ms | 284 to 1,012 | 285 to 387 |

The transfers took at most 5% longer, and up to 11% less. The cost is one more round at the cut window on a link that really is lossy. With 5, 10, 20 and 30% of random loss, the
mean of 12 transfers went from 53, 91, 343 and 3,619 ms to 53, 90, 345 and 3,664.
