# hang-8: publishers on far or thin links stopped for good, and a backlog waited out one timeout after another

**Found by** an independent check of 9013643.

| how it showed | cause | fix | test |
|---|---|---|---|
| No session over a round trip of 470 ms or more. | A cookie was given up after six tries, just before its `Welcome` came. | It is also tried for twice as long as it took to get, and a later challenge renews it. | `SlowClusterTest.clientConnectsHoweverLongItsRoundTrip` |
| One message of 40 KB stopped its connection, behind a queue of 30 KB. | The queue dropped the burst whole, and each repair was the same burst. | A first gap that is asked for again and again is repaired in ever smaller parts. Replication and feeds share that code. | `OutflowTest.burstThatAShortQueueDropsWholeIsRepairedInSmallerParts` |
| With little credit, `pub` took 18 timeouts to report its backlog in an outage. | Each small step into the outbox counted as progress. | Only an answer does. | `SlowClusterTest.longBacklogWithLittleCreditDoesNotWaitOutOneTimeoutAfterAnother` |
| Over an uplink of 1 Mbit/s, every message ended as unknown. | Only a queue at the leader lowered the credit, so ten seconds' worth was accepted, and each message that overdrew made room for another. | The connection limits its credit to what its link delivers (`UplinkLimit`), and what is overdrawn counts against the waiting room. | `SlowClusterTest.gatewayWhoseOwnLinkIsTheLimitIsHeldBackUntilNothingTimesOut` |
| On a slow cluster, a busy gateway's own messages timed out, on a tenth of the simulator's seeds. | Its waiting room was three credits, and grew when the leader tried a higher credit, though nothing went any faster. | The room does not grow while messages take over an eighth of their timeout. | `SlowClusterTest.runawayGatewayDoesNotMakeTheOthersOfItsClientTimeOut`, over seeds with `-Drig.seed` |

The limit allows for the round trip, or on a distant link it would outlast the squeeze, and it does not grow while it is not used (`UplinkLimitTest`).

**Cost.** What a gateway accepts before it has measured a thin link, up to 1 MiB, may still time out. In an outage that has lasted a timeout, messages beyond the credit are refused at once, where some were sent and stayed unknown. A long gap whose repair is lost twice takes more rounds.
A round trip must still be shorter than a cookie lasts, which is 4 to 8 s.

**After the fix.** Repairs shrank to 1 KiB, which passed a path that loses full datagrams. A replay then trickled, and never left its source, as in [hang-3](hang-3-source-that-supplies-nothing.md).
They now stop at 2 KiB (`CurrentSourceTest.replayIsNotHeldUpByASourceWhosePathLosesOnlyFullDatagrams`).
