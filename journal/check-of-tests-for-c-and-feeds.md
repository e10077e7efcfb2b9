# An independent check of the tests changed since c2a8f16f, the C client, the feeds and wide windows

A reviewer who had written none of this work judged each change to an existing test, checker, simulator rule or benchmark. It then read the new code for a loss, a wrong answer or a leak.
It ran only single tests in the simulator, to settle a suspicion.

## What it found

| finding | how it was shown | now |
|---|---|---|
| slow-5 had been closed, and was not mended. | Its test passed on seeds 1 to 16, but nobody had found a cause. On 40 seeds it failed on 17, 24, 27, 32, 33 and 37. | The row and the guard are back, and the expected failure runs on 40 seeds. |
| A busy gateway that took a closed session's slot never got a wide window. | It moved 62,000 bytes in a slice, and its predecessor 252,000. The old loan waited for the slot's queue to empty, and the newcomer's backlog kept it full. | A session inherits its slot's loan. `BacklogTest` has the case. |

**An expected failure that starts to pass proves no fix.** If no change was aimed at it, try fresh seeds before you close the issue.

## The changed tests

| test | change | verdict |
|---|---|---|
| `Wiretap` | `Supply` and `Extract` may be jumbo frames, as `Replicate` may. | Looser, as the product now sends them. It would no longer notice a jumbo frame to a multicast group. |
| `UdpPipeTest` | It no longer waits for the pipe to ask for a wide window. | That method is gone. The limits stay, and `BacklogTest` has the decision. |
| Chaos's readers from the start | One starts again if its place expires among messages that predate the run. | Looser, with cause. The next reader owes the same end, and an expiry still fails a run that allows none. Nothing checks that those old messages were due to expire. |
| Chaos's `Canon` | On a shared cluster that expires, all readers together may have a hole, if the message after it predates the run. | Looser, with cause. None of the run's own messages can lie in it, and each reader must still have none. |
| `FullLinkTest`, after a failure | Only a feed's datagram shows that a reader is served. | Stricter. A status answer had counted as a 25th reader, and could have stood in for one that had stopped. |
| `FeedPathTest`, which is new, after a failure | A cycle is charged 900 µs instead of 400. | The first figure could not have halved the turns. With the pacing taken out, the present form fails: 3,480 extracts against a limit of 1,891. |
| The simulator's `Reader`, `ExpiryBesideForkTest`, `GroupAfterLossTest`, `UnservedReaderTest`, `WorkerThreadTest`, the lint | More cases. | Stricter. |
| `SourceSelectorTest`, `FeedGroupTest`, `SoupServerTest`, `SealTrustTest`, `UnsignedRestoreTest` | They follow moved code. | As strict. |
| The benchmark's load generator | A gateway with its own connection offers all that is due in one turn. | Times still run from when a message was due. Figures from before and after it do not compare. |
| The benchmark's timing of blocks | It times 10,000 deliveries a second instead of 125,000. | Enough for a p99, but a maximum is less sure. |
| `bench/fan-out` | The crowd's cases use tmpfs and longer warm-ups, and have their faults in separate cases. | Easier, so each figure must name its conditions. |

slow-885, hang-886 and hang-887 were closed with a cause, a fix and a test each.

## Read, with nothing found

- **The new tests of real processes:** `CClientIT`, `MoldIT` and `SoupFeedIT`. They claim their ports, have client IDs of their own, and wait for conditions. A process that gets no core for 2 s could still fail one.
- **The C client's host:** every read of a region, the proof of a key, and resuming.
- **The feeds, the relay's index, groups and the cold tier's jobs.**

## Wrong guesses

- That a C subscriber which resumes at a bare position could miss an accepted loss. A position names its history.
- That `CClientIT`'s scribblers could publish under another test's topic. Their seeds do write such a byte, but only after they have damaged an earlier offer.
- That the index would hide time events, as it passes over `TIME` records. Events are another type, and their runs are read whole.
- That a new leader's replicator would sleep on, now that it is woken only while it can send. It has nothing to send before the follower's first request, which wakes it.
