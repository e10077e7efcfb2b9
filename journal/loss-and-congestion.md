# Backing off on a slow link without starving on a lossy one

**Problem.** Replication must hold 272 MB/s with 0.1% loss, and also work on a link of a few MB/s. At peak, 0.1% is 190
losses a second. Halving the window on each gives, by the usual square-root law, about 39 packets a round trip:
220 MB/s at 250 µs. That is below the stream, so this was ruled out by arithmetic, not by a trial.

**Choice.** `Outflow` judges a whole round. It shrinks the window only if more than a sixteenth of the round had to be
repaired, and halves it above a quarter. A full queue loses far more than that; a lossy link far less. Repairs are
limited to the window too, or a NAK for a megabyte would refill the queue that lost it.

**The receiver times its own retries** from how long its last repairs took, counting only gaps asked for once. So no
round-trip estimate has to travel.

**A loss with nothing behind it** is revealed by a datagram without bytes that says how far the sender has got: the
commit notice to a follower, the offer to a subscriber, the reply to a publisher's probe.

**Not fair to TCP.** On a shared, congested link this takes more than its share. The links between nodes are assumed
to be the venue's own.

## Random loss is not congestion

**Problem.** With 5% loss and 100 µs of delay, 100,000 messages a second were not held, and the p99 was 1 to 3.5 s against 0.55 ms. Our guess above, that a lossy link stays far below a
sixteenth, was wrong twice. 5% is close to it, and a round is only some 45 datagrams, so chance alone puts about four rounds in ten over it. Each of those took a quarter off the window, and each of the others added an eighth,
so the window drifted down to its minimum. `LossyLinkTest` reproduces that in the simulated world. With the window never shrinking, the collapse was gone, so no timer was to blame.

These are p99s in that world, in ms, with 40 gateways; without loss it is 0.6. The last column is the share of datagrams that overflowed a link of 5 MB/s with no random loss, at queues of 2, 6 and 20 ms.

| rule for backing off | 100k, 5% | 1M, 5% | 1M, 10% | a full link overflows by |
|---|--:|--:|--:|---|
| over a sixteenth (before) | 276 | 3,238 | | 5.1, 4.1, 4.5% |
| never, as a bound | 2.3 | 1.9 | 7.5 | |
| over an eighth (e745d18) | 2.3 | 1.9 | 4,789 | 6.8, 8.4, 6.9% |
| a sixteenth over the link's usual loss (kept) | 2.3 | 1.9 | 618 | 5.1, 8.4, 4.9% |

**Decision.** The sender keeps an estimate of the link's usual loss, which falls quickly and rises slowly, and backs off only for the excess. A full queue stops losing once the window has shrunk, so on such a link the estimate stays low, and
the rule stays nearly what it was. The estimate is capped, as other flows' congestion would otherwise teach it to ignore everything. Telling the two kinds of loss apart by delay, as TCP Veno does, was not built: a shallow queue
overflows with hardly any delay, and acknowledgments that wait behind a gap say little about the path.

On real processes, alternately with 8b953cb on a quiet 32-core host (`./kestrel bench --dir /dev/shm/b --seconds 4 --warmup 3s --delay 100us --rate R --loss L`), the p99s in ms were:

| | 8b953cb | 155f48c |
|---|---|---|
| 100k, no loss | 0.94, 0.55, 0.55 | 0.57, 0.56, 0.57 |
| 100k, 5% | 2,098, 980, 3,546; 76k to 99k a second | 4.6, 4.6, 4.6; the whole rate |
| 1M, no loss | 2.4, 1.3, 1.3 | 1.9, 1.6, 1.6 |
| 1M, 5% | not run; an earlier check with 500 µs of delay got 115k a second | 4.6, 4.4, 4.6; the whole rate |

**Left.** What remains at 5% is mostly a quiet gateway's wait of 2 ms before it probes for a lost last datagram. With 400 simulated gateways, waiting 0.5 ms took the p99 from 4.4 to 2.8 ms. We left it, as
probes also add to the load of a leader that is merely late.

## Cuts that do not lessen the loss

**Problem.** 10% loss at 1M a second still collapsed, with a simulated p99 of 1.3 s. Chance put too many rounds over the usual loss and a sixteenth.

**Decision.** A window that overflows a queue by under a half stops doing so once it has been cut by a third. If the loss is still there then, or at the least window, the cuts are undone, and that loss and two
standard deviations are tolerated for 256 rounds (`PathLoss`). The test is `LossyLinkTest.oneDatagramInTenIsLostAndAMillionASecondAreStillHeld`.

| rule | p99 in ms, on six to eight seeds | bytes that overflow a full link for 100 delivered, at queues of 2, 6 and 20 ms |
|---|--:|---|
| before | 1,290 on one seed | 6, 9, 5 |
| always tolerate two deviations | 8 to 78 | 21 at 6 ms |
| learn only at the least window | 380 to 880 | 9 at 6 ms |
| undo after a halving | 14 to 670 | 14, 9, 5 |
| **undo after a third** | 10 to 93 | 14, 9, 7 |

**Cost.** The last column. Flows that share a full link may also take each other's overflow for the path's.
The link's scheduler does not guard against that while the node also has a reader on a clear path. Behind one link of 50 Mbit/s, an independent check then saw 31, 47 and 19% of datagrams dropped,
against 15, 43 and 14% on 3303f0c2, in single runs on a busy host.
