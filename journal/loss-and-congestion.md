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
