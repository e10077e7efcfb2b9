# hang-4: the link's controller starved readers on idle links

**Found by** an independent check of 9013643.

**How it showed.** Subscribers that work in batches, a catch-up or uploads under 25 ms of jitter, and a follower's subscribers while gateways filled the way *into* the leader, all got a trickle for good.

**Cause.** The controller took any delay of over 5 ms for a queue on its own link, and cut its rate again and again, whether or not that helped.

**Fix.** A cut that does not shorten the delay is undone.

- Once cuts have taken three quarters of what the waiting traffic had, and the queue is still there, that traffic is paused. A queue of the node's own then drains. Delay that does not is ignored for 30 s,
  and the cuts are undone (`ForeignDelay`). Delay that comes and goes would pass that trial, so cuts are also undone when a queue has come back three times, each at a lower rate.
- An independent check found that 15% of random loss starved readers in the same way. Loss that is still there at a third of the rate is now tolerated for 30 s (`ForeignLoss`).
- A capacity that was found only once is probed again four times as fast, as one queue may have had any cause.
- A reader says when it has been away from its socket, and such an answer times no round trip, as in Karn's algorithm.
- The time that a datagram takes to send is no longer worked out from a rate that has been cut. At the floor that came to 30 ms, and hid the delay from the trial.

Raising the tolerance by learning alone had been [tried](../link-scheduler.md), and learned the node's own queue. Floors at a multiple of the stream's rate would fill a link that really is narrow.

Two changes make the tests of full links hold across seeds. A slow start steps back at its first queue, without waiting for the second round. One late sample no longer sets the plateau too low.

**Test.** `IdleLinkTest`, and `jitterDoesNotThrottleUploads` in `LinkSchedulerTest`. `queueThatDrainsSlowlyIsNotTakenForAnotherHosts` guards the other side.

**Cost.** One byte in a `Demand`. Under lasting jitter, readers get little for about half a second in every 30 s, while the trial is repeated. While a delay is ignored, so is a queue of the node's own of up to twice that length, so
publishers can wait in it.

**A leader that holds publishers back** for slow commits makes no trial, so under jitter its own readers still got only their floor. Replication may be what fills its link. No pause of
the readers would shorten that queue, and giving them more would not lengthen it, as the commit window would take the difference from the publishers. But a reader's datagrams would wait in that queue too, so it is
no longer than a reader's whole round trip. Such a leader now believes no more of its peers' delay than that (`subscribersKeepUpWithALeaderThatHoldsPublishersBack`). With the shortest recent round trip as the bound, readers took 5% from
publishers on a link that really was full, so it is the longest.

**Distant readers** of such a leader still starved, as their round trip bounds nothing. But replication comes in bursts, so on a link that it fills, round trips vary; and they do as soon as readers take more than is spare.
The bound is now also four times that variation (`distantSubscribersKeepUpWithALeaderThatHoldsPublishersBack`). Publishers that really fill the link keep 98% of their rate, as before (`FullLinkTest.publishersKeepTheirRateHoweverFewOrFarTheLeadersReadersAre`).
Distant readers whose own path jitters as well gain nothing from this.

**Heavy loss.** At two datagrams in five, each reader's window sat at its least, which [`PathLoss`](../loss-and-congestion.md#cuts-that-do-not-lessen-the-loss) mends. The node also overstated the loss, as repairs that went out of turn did not count as sent, and took a half for
a crowd's overrun. That limit became 0.6. `subscribersKeepUpThoughTwoDatagramsInFiveAreLost` then held on 14 seeds of 16, against 4 with the old controller of the link.

That costs something: a crowd that no follower can serve overflows its links 15% more often, and gets 2% less. A limit of 0.65 held on all 16, for 29% more overflow. So did going by the mean of a few spans, but that let the crowd overflow 2.4 times as often.

## Every other datagram

At one in two, readers still starved. We blamed their allowance of repairs, but doubling it changed nothing. There were two other causes, and neither fix passes the test alone.

- **The link's trial went by single spans.** Heavy loss ends a span after about 30 datagrams, so at a true half they read from 0.34 to 0.79. Each one over 0.6 put the trial off for 5 s.
  A span now counts as an overrun only if it is four standard deviations above a half, and the tolerated share is a moving average. Loss that has fallen by a quarter from its peak has yielded to the cuts, and is not tolerated.
- **The receiver doubled its wait with each request for a gap.** When half of the repairs are lost, every doubling adds as much to the mean wait as the one before, and single gaps held up a reader's window.
  After two doublings, it now doubles at every third request.

| tried for the link | every other datagram lost | a crowd that no follower can serve |
|---|---|---|
| the moving average alone | fast on all 16 seeds | its overflow is taken for the path's loss, and the test fails |
| three deviations | starves on 1 seed | never so taken |
| four deviations, without the rule about the peak | fast on all | so taken three times in 16 seeds |

**Test.** `subscribersKeepUpThoughEveryOtherDatagramIsLost` was slow on all 16 seeds. The test at two in five has its usual share of seeds back, and both now forbid a starved reader on any seed.

**Cost.** A gap that gets no answer is asked for about twice as often in its first half second. The hopeless crowd overflows its links more often for that.

**Open.** We took the bug for fixed, but those tests' path takes only 50 µs. With real processes, a proxy that dropped every other datagram left a reader 12 MB of 30, against 9 with 0.2.0.
In the simulator half a millisecond is enough to show that. These are the MB by which the last of six readers 2 ms away trails after 10 s, on four seeds:

| lost | before | after |
|---|--:|--:|
| 15% | 0, but up to 4 on the way | 0, but up to 6 on the way |
| 40% | 6 to 10 | 2 to 5 |
| 50% | 10 | 9 |

At 50% the link's controller no longer holds them back, and doubling a reader's allowance of repairs and its tolerated loss changes nothing.

A trace shows two causes.

- **The link's trial takes one to two seconds,** during which readers get a third or less of what they need. That alone makes them fall behind at 15%. A shorter trial might take a crowd's overflow for the path's loss.
- **The unluckiest gap holds up the window.** At 40% a reader's window recovered to 100 KB, but a round took over 100 ms, as the waits between its requests double.

We tried doubling the wait only at every third request, and only while no repair of any gap arrives. After 12 s, readers were then level at 40%, where they had trailed by 3 to 6 MB, and trailed by 4 to 8 MB at 50%, against 10.
That is not kept. They still fell behind at first, and it changes how replication and publishers ask for repairs on every lossy or full link, which we have not measured.

**Limit.** Loss well above a half is still taken for an overrun, on purpose: a link that is sent three times what it carries looks the same.
