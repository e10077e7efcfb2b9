# slow-1: on thin links, readers raise the publishers' p99 by more than half (open)

**Found by** the strict form of `FullLinkTest`, and on separate machines ([the link's scheduler](../link-scheduler.md)).

**How it shows.** With quick disks and links of 5 MB/s, one live reader and three replays on each node raise the p99 from 1.7 ms to 2.6, which is 1.55 times. Forty readers that start together raise it about sixfold for a moment.

**Cause.** A datagram takes 0.3 ms on such a link, and a message crosses the nodes' links three times, so the bound leaves room for about one reader's datagram at each. A live reader's datagram is not paced, and can land behind a replay's.

**Tried**, in the simulator, with three to eight seeds each.

| change | the p99, against that without readers | the least used link |
|---|---|---|
| none | 1.39 to 1.56 | 84% |
| bursts of 1.35 datagrams, not 1.5 | 1.37 to 1.70 | 79% |
| bursts of 1.1 | 1.28 to 2.6 | 69% |
| a plateau 18% below the capacity, not 13% | 1.35 to 1.54 | 81% |

None meets both 1.5 times and 80% on every seed. A first burst of three datagrams, not ten, brings the start down to fourfold, but was not tried with uploads, which it would hold back too.
Under jitter the bound is further off since [hang-4](hang-4-the-link-starved-readers.md), as a queue that the jitter hides is now tolerated. Asking the kernel for a socket's queue (`SIOCOUTQ`), or a configured rate, remain untried there.

**Test.** `FullLinkTest.publishersKeepTheirLatencyWithQuickDisksAndThinLinks`, which is expected to fail.
