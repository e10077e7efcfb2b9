# A stall is no queue, and credit is earned

**The problem.** After an outage of 6 s at the peak, on disk, the rate fell to about 1.1M messages a second and was not normal 24 s later.
[That entry](an-index-for-retries.md#at-the-peak) suspected the disk and the cipher. In [another run](where-the-time-goes.md), the busiest gateway waited 3 s for credit while the disk carried the whole rate.

## The trace

A throw-away build logged the commit window ten times a second. The load was 2M a second from 400 uneven gateways on 40 sockets, on 16 cores, and both followers were paused for 6 s. Each column is one run.

| seconds after the outage | on tmpfs | on one disk for all three nodes | the window on disk |
|---|---|---|---|
| 1 to 3 | 4.3 to 5.8M a second | 5.6 to 5.8M | wide: 50 MB |
| 4 to 11 | normal after 4.6 s | 0.75 to 2.3M; writes of 8 MiB took 40 to 55 ms | mostly at its limit of 32 MiB |
| 12 to 22 | | 1.3 to 3.3M; writes took 0.5 to 4 ms on average | **narrow: 0.9 to 5 MB**, and credit stood at 909 KB for 4 s |

So it was not the cipher. **The fall itself was the disk,** which slows after some 12 GB of fresh writes. What followed was ours: the disk had recovered, and the cluster stayed in overload.

1. **The window fed on stalls.** It is the recent rate times a target, and the target rests on one probe. That probe took 0.4 ms, while the disk now and then took tens. Each stall lowered the rate, the rate the window, and a
   smaller window means more writes, and so more stalls for each byte.
2. **The most credit for anyone was frozen** while the window was narrow and nobody's queue stood. The busiest gateway, alone with its backlog, could not get more.

[An earlier check](peak-audit.md#a-guess-that-the-simulator-hardly-supports) had this very guess, and dropped it. Its entry names no limit on the disks' bandwidth, and with one the simulator shows it at once.

## The window

Disks of 40 MB/s, of which payload can get 28, and twenty gateways with a backlog. Some writes stall for a random time with the given mean. Cells are MB/s on one seed, and in brackets a light gateway's p99 in ms.

| the target | no stalls | 5% of 100 ms | 10% of 30 ms | 30% of 30 ms |
|---|--:|--:|--:|--:|
| as before | 26.7 (49) | 11.2 (227) | 11.0 (63) | 5.3 (509), and 3,103 timeouts |
| no window at all | 28.3 (251) | 27.8 (339) | 28.8 (284) | 27.2 (315) |
| 25 ms longer on every disk | 27.7 (80) | 17.2 (187) | 22.8 (93) | 27.6 (298) |
| plus 8 times the mean lateness of a commit | 28.0 (89) | 23.2 (190) | 26.2 (313) | 20.2 (217) |
| plus 32 times | 28.0 (106) | 25.0 (199) | 26.8 (224) | 23.8 (293) |
| **plus 32 times the mean of pauses beyond the target,** with the credit below | 28.2 (126) | 24.8 (237) | 25.6 (130) | 21.6 (126) |

A fixed margin fits one kind of stall. Lateness failed `oneBurstDoesNotFillASlowLogAgain`, because a queue makes commits late too. But behind a queue they keep coming, so only a pause counts. The term limits itself: as
the target grows, fewer pauses pass it. A full link is left as it was.

We did not build a term for jitter, as in TCP's timeout. Two writes that take turns vary in proportion to the window, so by arithmetic it would run away.

**The price.** In an overload of the disk, a light gateway waits about twice as long as before: 126 against 49 ms here. Even that disk pauses, for work of its own. We took the rate, since it ends the overload.

## Credit

| change | by itself |
|---|---|
| A cut begins only once the backlog has stood for 200 ms. A narrow window alone only lets light gateways overtake. | slow-12 is mended: a hundred shared bursts cost nobody credit. |
| Each connection *earns* credit by its own rate, and at most doubles it in an interval. The quickest one's rate had been everybody's limit. | No freeze. With 30% of stalls, one gateway went from 21.4 to 22.5 MB/s, which is within the noise. slow-726: no change, 3,139 timeouts. |
| An idle cluster grants 256 KiB, where slow syncs had made that up to 1 MiB. | slow-726: 602 timeouts. |
| Credit is not rounded up to a power of two. | slow-726: none, on three seeds. |

**Wrong guesses.** [slow-726](bugs/slow-721-one-burst-earned-the-next.md) was blamed on the newcomers, and so three earlier changes had missed it. Counted by gateway, all timeouts were the *first three's*. They had been
granted a megabyte while the cluster was theirs, and their share then shrank twelvefold within one timeout. That can still happen if enough gateways join at once, since no credit can foresee it.

Sparing every connection in a burst broke `SlowClusterTest`. A gateway that had been cut emptied its queue now and then, so its backlog never stood, and its credit grew until messages timed out. One that has been cut is now spared no more until its credit is whole.

[Outages at the peak](fail-over-by-stage.md#outages) were timed on a disk that did not slow. The first run on a slowing disk was not repeated.

**The price.** With syncs of 5 ms, a burst of 1 MiB from an idle gateway takes several commits, where it took one.
