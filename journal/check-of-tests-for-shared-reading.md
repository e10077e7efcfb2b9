# An independent check of the tests changed since 3e604f28, and of the new reading code

A reviewer who had written none of this work judged each change to an existing test, checker, fixture or simulator rule. It then read the new code for a loss, a wrong answer or a leak.
Where a test had been changed after a failure, its old form was run on both builds. Where a test had been replaced, the code that it guards was removed, to see whether it noticed. All runs were in the simulator.

## Looser without cause, and strict again

| test | what was wrong | now |
|---|---|---|
| `FanOutTest`'s damaged sweep, which replaced the test of late loans | It never met its damage. The reader passed that byte over UDP, and boarded the sweep just after it. The test passed with the reader's way round damage removed. The old one had asserted that its fault struck. | It damages the ring later, and asserts that UDP supplied that part. It fails without the damage, and without the way round. The product was right. |
| `Wiretap` | A loan had counted as service by a node, which must have caught up first. Nothing replaced that case. | A seat in a sweep counts. |
| `StallingDiskTest`, which is new | It was cut from three cases to one, and from 45% to 40%, for margin. | The first form is back. It passes, and two of its cases fail on 3e604f28. |
| `SweepTest`, which is new | A relay's allowed lag rose from 200 to 500 ms, though 200 passes. A crowd's time rose from 12 to 18 s, and it takes 12.4. | 200 ms and 14 s. |

The last two were in no author's list, because they were eased before they first landed. Only reading each commit showed them.

## Changed after a failure, and the old form was wrong

| test | change | evidence |
|---|---|---|
| `TrueCopy` and `Forks`, for [loss-883](bugs/loss-883-a-fork-expires-what-a-true-node-set-aside.md) | Looser. A batch is excused if the node had let it go, the store held it, and the fork's order covers it. | No node can keep a majority from deleting in the store, and the manual says so. With the rule on the last whole segment removed, all three recorded seeds still fail. |
| `ExpiryScenarioTest`, the stranded node with clocks that go back | The other two nodes' deletion is held for 5 s. | The old form fails on 4 seeds of 12 on 3e604f28, and on 9 now; the new one on none. Those nodes may rightly delete. The restarted node is still checked, and so are all three in the other case. |
| `ReplayShareTest` | The fixture idles for a second, so the first half second has the cap's whole burst. | The old form fails on 1 seed of 24 on 3e604f28, and on 3 now; the new one on none. The limit of 95% and all sixteen windows stay. |
| `GroupTest`'s merging, which is new | A fifth of the rate, and 3 ms of delay instead of 5. | The first form offered over 2 MB/s to a window of 8 KiB, which carries 1.6 in 5 ms. The present one has a tighter limit, and fails if the older reader may not move. |
| `ForwardingSavingTest`, busy lanes | Over 8 messages a datagram, instead of five times the direct figure. | Direct gateways now reach 2.4, and only 9 fit. On 3e604f28 the old limit came to 6.3 on seed 1, and the relay had 7.96. So the new one is stricter. |
| `ListOfStoresIT` | It tampers with the first message that is stored unpacked. | Read. The same damage and assertions. |

## The rest, which was read

- **Stricter.** The expected failures of slow-12, slow-18 and slow-726 are gone, with no limit, load or seed changed. Chaos and the random runs gain groups, sets, revocations, late crowds, jumbo frames and slow consensus threads. A group's members get a lone reader's checks. Several tests of real processes gain assertions.
- **Widened to fit a feature.** `Wiretap` allows jumbo frames for the log alone. `ArchitectureTest` lets `SubscriptionGroup` own threads. `DocumentsTest` accepts listings from the examples' tests. `FlushQueueTest` follows a constant that went from 2 to 16.
- **Unchanged.** No test of fairness or caps changed but `ReplayShareTest`. The simulator's fixtures set `lanes`, so its new default does not reach them. No test went with the old filter walk, and `verification/` is as it was.
- **Two other limits of `SweepTest` stay above their first guesses,** which were never met reliably: 30 s for slow readers, not 20, and 6 s for 50 replays, not 5.

## Not covered

- **The second cause of loss-883 has no test.** With `Backfill`'s wait for a current log removed, 603 forks pass. So does seed 7100233, which found it on 3e604f28 and now draws other traffic.
- Chaos's `FilterAudit` has a key that may read every client's messages, so it shows a wrong filter but not a wrong limit. The simulator's `LimitedReader` and `FilteredReadingTest` check the limit.

## The new code

This was reading alone. It found no loss, leak, reused nonce, torn or uncommitted byte, and nothing that stops a program of f74c9c26.

| suspicion | why it does not happen |
|---|---|
| A reader inherits the marks of one that had its number at the feed. | An index is marked afresh for any reader that joined after it was marked. |
| A key shows a wider set than its own, or passes for a range at an older relay. | The digest is salted with the key's ID, and the digest and its flag are part of the secret. |
| A live SoupBinTCP session reads past its key's revocation, as it reads under the relay's key. | No chunk leaves beyond the position up to which the relay has seen every revocation. A user from another root keeps its own subscription. |
| A rider takes bytes of another history or sweep from a reused ring. | After each copy it checks the floor, history, stream and count of restarts, and then the chain. |
| The second receiver writes after the log has been cut. | It stores under a lock that `close` takes, and only in reserved room. |
| A nonce repeats. | The cipher's code is unchanged. A replicator numbers both ports' datagrams from one counter, and a session's counter moves with it between feeds. |
| An older filtered reader misreads a padded extract, or two sources' images of one batch. | It ignores up to 8 trailing bytes, and both releases make the same image for one filter. |

Two smaller matters were seen, and not reproduced.

- A live SoupBinTCP session waits for its relay's own copy, where it used to move to a node. If the group reads from a node meanwhile, the session hears of the delay only just before its next stale packet.
- The room for large filters, four million ranges, is shared by all keys. About 400 sessions with 10,000 ranges each fill it, and other large filters then wait.

## Changed afterwards

Another independent reading found these as strict as before.

- `ClientIT`'s new test of a blocked handler failed in CI. It used the same client IDs as another test of its class, which runs beside it on one cluster, and so counted 12,000 messages for 2,000. It has IDs of its own now.
- `ClientIT.aSubscriptionResumesAfterTheLastMessageHandled` took the very next message, which can be a neighbouring test's. It now takes the next of its own client, so a repeat or a gap still fails it.
