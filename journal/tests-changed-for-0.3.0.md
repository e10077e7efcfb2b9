# Tests that were changed for 0.3.0

An independent check read each changed, replaced or deleted test against its diff, and asked whether it is as strict in limits, timing, workload and seed.
One weakening was allowed: [a notice of falling behind](never-late.md) may be early by the question's delay plus the source's drift since.

## The release, and tests side by side

| test | verdict |
|---|---|
| `UnprovenSegmentTest.onlyCopyIsServedToRecoveringPeersThatGiveNoAccount`, deleted | Sound. It imitated a node of wire version 7, which no node of 0.3.0 talks to. Its sibling stays. |
| `TwoReleases.startedAtOldVersion`, deleted | As strict. A new cluster already has that version. |
| `ClusterFileTest` | As strict. One more setting is only for tests. |
| Programs without the optimising compiler, and at a lower priority | **Was too loose, and is mended.** 34 tests that kill, pause or time something, `SoupBinTcpIT` and `FixTroubleIT` had lost the launcher's flags, and so had every FIX gateway and engine. They are `@AsInProduction` again. Tests that stop a node only to edit its files stay cheap. |
| Tests of one class at once; the simulator at the lowest priority | As strict. No limit changed, the host is busier, and the simulator's time is virtual. |

## Keys, SoupBinTCP and S3

| test | verdict |
|---|---|
| `FixVenue`, `ServiceIT` and the audit kit: `--write=all` | As strict. The keys have the rights that they had. |
| `KeyNamesIT.listAndLog...` | Stricter, by one column. |
| `SoupBinTcpIT.aMessageThatIsTooLarge...` and `aTimedSession...` | As strict. The sizes are the same, and the old tests demanded the bug. |
| `S3StoreTest`'s mock | As strict. It only gains faults. |
| `RenewedKeyTest`'s known issue access-251, deleted | Sound. Its replacement has the same renewal and two changes on real nodes, and shows that a success would have been false. |
| `KeyChangesIT.revocationFailsBesideARegister...`, replaced | As strict. The stale register is real now. |
| `KeyChangesIT.revocationDuringAChange...` | As strict. The step that now succeeds must also shut the old ID out, and the failure that remains has a test of its own. |
| `ReaderNameTest` | Sound. It follows a change that the changelog names. |

## Notices and bookmarks

| test | verdict |
|---|---|
| `DriftingAgeTest`, all seven | Weaker only as allowed, with the old margin of 10 ms. They now also fail if a notice is late. |
| The simulator's `Timeliness` | **Was looser than allowed, and is mended.** It excused the worst follower plus every relay, whichever the reader used. It now adds only the hops of one way to that reader. Readers on one host still share a figure, and the worst exchange since the append counts, as the network does not show which one dated a message. The late limit is unchanged. |
| `FollowerClockAheadTest`, both | Weaker only as allowed, and now exact to the nanosecond. |
| `CurrentSourceTest.pauseInTheMiddleOfAPoll...` | Weaker only as allowed: its question waits 300 ms. It gains a limit on the late side. |
| `StalenessTrackerTest.aRemoteClock...`, deleted with its class | Sound. `SourceClockTest` has its drift and its reboot, and `DriftingAgeTest` its slow answer. |
| `BehindByAgeTest`'s known issue other-846 | Stricter. The body is unchanged, and must pass. |
| `BehindByAgeTest.aUdpSubscriberThatPollsOnceInFourSeconds...` | New. It was eased from 8 s before it was committed, so the limit that it met must stay in the manual. |
| `CheckerTest`, `CursorTest`, `ServiceTest.damagedSnapshot...`, seed 1773 | As strict. No assertion changed. |

## Clocks, services and FIX

| test | verdict |
|---|---|
| `WrongClockTest.timestampsThatStayAhead...` | As strict. It waits until the wrong time is stamped, and asserts the same. |
| Unchanged tests that step the clocks to get wrong timestamps | **Had stopped meeting their case, and are mended.** A step now reaches the timestamps only after two minutes or a power loss. `ExpiryClockTest` gets there by a power loss, and asserts that it has. `FencingTest`, `NewLeaderAgeTest`, `UnheardCommitTest` and `WrongClockTest` keep their old cases, and gain ones that wait. |
| `WrongClockTest.stampsThatWereAhead...`, the case that waits | With the old pause of 15 s it failed: a timestamp was 2.0 s ahead. Timestamps that are 10 s ahead now take 20 s to come right, [by design](stepped-clocks.md), so that case pauses for 25 s. Its limits are the old ones. |
| The simulator's `Aftermath.requireEvents` | **Weaker in one state, as the product is.** After every clock has stepped forward, a time that is asked for by those clocks may be written two minutes late. No test can be as strict beside [the hold](stepped-clocks.md), so the changelog must call it a weaker limit. It excused any timestamps that trailed; it now does so only if clocks did step. A timer must still fire within the old 5 s. |
| `ServiceRestoreIT.serviceOfTwoClusters...` | Stricter. Its wait has a limit. |
| `SnapshotFolderTest.snapshotHasTheMode...`, replaced | Sound. It demanded the leak. |
| `SlowHandlerTest`'s known issue hang-847 | Stricter. The body is unchanged, and must pass. |
| `FixGatewayIT.logonWithAWrongPassword...` | As strict. It waits for the same line, which another thread now writes. |
| `FixSessionIT.passwordIsNotLogged...` | Stricter. It reads the whole log. |
| `MembershipTest`, `SnapshotMirrorTest` | As strict. They only pass a new argument. |

## The mendings above, read by a second independent check

| change | verdict |
|---|---|
| `@AsInProduction` on 34 tests and two classes; `FixVenue`'s compiler | As strict or stricter: no body, limit or workload changed. **It missed three tests, and is mended.** In `KeysIT` and `TopicsAndEventsIT` their nodes belong to the class, and so stayed cheap. Both classes are now marked. |
| `QuestionDelays` sums one way | Stricter with at most one relay. With two, a way may pass a relay's host again by another hop, where the old sum counted each host once, so it can excuse more. Every term is still a question's measured delay, and the late limit is unchanged. |
| New cases in `FencingTest`, `NewLeaderAgeTest`, `UnheardCommitTest` and `WrongClockTest` | As strict. Each old case stays with its numbers, and the pause of 25 s is only the new case's. The new cases do not assert that the timestamps did step. |
| `ExpiryClockTest` steps during a power loss | As strict. The limits are the same, and it now asserts that the timestamps are ahead. A step forward under running nodes stays in `stepsOfTheWallClocks...`. |
| `Aftermath` excuses a late time only if clocks did step | Stricter, by one more condition. Any member's steps of over 3 s in all meet it, even if they were undone. |

## Encryption

| test | verdict |
|---|---|
| `BusyRelayTest`'s two tests of when digests are shared, deleted | **Was too loose, and is mended.** A relay still turns busy, and nothing else crossed that limit with many readers. `readersGetTheStreamWhetherOrNotTheRelayTurnsBusy` does. |
| `BusyRelayTest`'s other three, `RelayFixture` | As strict. The limits and seeds are the same, and more datagrams are altered. |
| `DigestTagTest` | Sound. The deleted test went with its class. No test has a busy older relay serve a new reader, so only these three cover that tag. |
| `Forger`, and the tests that forge through it or `Counterfeit` | As strict. No assertion changed, and a forgery in a session takes an unused number, so the window does not hide it. |
| `ForgeryIT`, `Wiretap` | As strict. Alterations are made to what travels. |
| `LaterVersionTest` | Stricter. It must reproduce each datagram exactly before it changes it. |
| `WireTest`, `UdpPipeTest`, `AcceptorTest`, `FeedBalancerIT` | As strict, or tighter by the salt. Duplicates still reach the pipe. |
| `MulticastTest.alteredAndReplayed...` | As strict. |
| The simulator's `Datagram.bytes()` | As strict. No test replays or corrupts the plain text in place of what travels. |
| The simulator's digest of a run (not listed by its author) | As strict. It takes another 8 bytes of the tag. |
| The bench's `CommonLoss`, `OperatorToolsIT.doctorNames...` | As strict. |

## Expiry

| test | verdict |
|---|---|
| The known issues wrong-532, wrong-632 and wrong-853 | Stricter. They must pass. |
| `ManualExpiryTest`'s cases that accept a loss | Stricter. They also require the question, and no leader before the answer. |
| `ManualExpiryTest.awaitStoredOrder`, deleted | Sound. `seal` puts the order's record in the store. |
| `ManualExpiryTest.nodeThatWasDownWithAFullDisk...`, `RetentionTest.orderTakesASetAsideCopy...` | They follow a rule that changed, and that the changelog names. Both are exact about which files stay. |
| `ManualExpiryTest.revokedKeyExpiresNothing...` | As strict. Its middle moved unchanged. |
| `MemberScenarioTest.newMemberThatBeginsToCopy...` | As strict. Its workload changed, but so that the catch-up which it is about must happen. The seed and assertions are the same. |
| `ReleasedClustersIT.upgradeExpiresNothing...` | As strict. It adds the refusal and the raise. |
| `RaisedBudgetTest` | Its assertions are the same. Losing `size-limits` is no longer a fault, as nodes do not write it. |
| `UploadLeaseTest`, `DigestQuorumTest`, `LeadershipTransferTest` | As strict. Only constructors changed. |

## Seals

| test | verdict |
|---|---|
| `OldCopiesTest`'s known issue loss-854, and its helpers | Stricter. The body is unchanged, and must pass. |
| `Disaster.Site.mayMeetTwoLeaders` | As strict. Only the new test of forks sets it. |
| `DigestQuorumTest` | As strict, and it gains the opposite case. |
| `DatagramFuzzTest.lyingPeerStops...` | Stricter. |
| `Simulation`, `Venue` | As strict. Forks come after every earlier check, and the audits stop only then. |
| `ForkBesideRunningNodeTest`'s rot, `AsideCheckTest` (not listed; both are new in this release) | As strict. The rot now lasts until the fork comes. |

## Gateways and retries

| test | verdict |
|---|---|
| `RollbackBesideReaderTest.votersDoNotGoOn...` | As strict. Only its mark changed. It turns a known issue into an assumption, which is a weaker promise and no fix. |
| `FencingTest`'s two tests of resume codes | As strict. The replaced one has the same 3,000 openings, and asserts both that codes repeat and that this does no harm. |
| `ResendQueueTest`, now `SequenceWindowTest` | As strict. The numbers, time and assertions are the same. |
| `PlainClient`, `PublisherNameTest`, `LostAnswersTest`, `Flow` | As strict. No assertion changed. Tests that resume through `PlainClient` now cover only the earlier client's form. |
| `OldRetryTest.retryThatCannotBeLookedUp...` | Stricter. The message behind must now be sequenced. |
| `RetryLookupTest`'s tests of a moving commit, a number that is too old, and a continued search | As strict. The commit now moves only between cycles, but the worker reads it only once for each copy. |
| `RetryLookupTest.searchLeavesNoCopies...` | **Was weaker, and is mended.** Its limit covered only hits. A new test holds a whole search to the old limit. |
| `GreedyKeyTest.keyWithManyOldRetries...` | Stricter. The crowd and bounds are the same. Its workload had to change, or the crowd's read would answer the honest retry. |
| `LostAnswersTest.distantTwins...`, `MissingOrExpiredTest`, `RetriesAfterOutageTest`, the publishers' model | Stricter. They gain cases or must now pass, and no old bound changed. |

## The last changes

Another independent check read these, and ran nothing.

| change | verdict |
|---|---|
| `SecondSiteTest` takes the p99 of all eight gateways | **As strict for harm that all gateways share, and weaker for harm to the first alone,** which the other seven now dilute. Those seven were not measured before. The limit, load, timing and seeds are the same. The old measure was wrong under loss, by [its figures](bugs/slow-693-a-lossy-link-keeps-a-standby-behind.md): identical gateways differed twofold, against a limit of a quarter. No figure shows that for the cases without loss, which changed too. The p99 half of slow-693 was so closed by the new measure, and not by a fix. |
| Its two expected failures, and the wait for a lost repair | Stricter. They must pass within the old 3 s. Only the first two waits on a long path are shorter, and never under 1.25 round trips. Readers use the same code, but only a standby's gain was measured. |
| `LoggedExpiryTest.orderOfAnEarlierReleaseReaches...`, `ExpiryUpgradeIT` | As strict. The old tests demanded the bug: that a node keeps expired messages until the raise. The seed and later assertions stay, and an order that one follower alone has is now tried at both versions. |
| `@AsInProduction` on `KeysIT` and `TopicsAndEventsIT`; `Disaster`'s new factory | Stricter, and as strict. No body changed, and existing clusters start as before. |
| `SequenceWindowTest.endedPublisherCompares...`, and its fix | New, and sound. Once a publisher has ended, a kept copy stands in only for the same number, topic and bytes. |
| `RetryLookupsTest.searchLeavesNoCopy...` | New, and as strict as the one that was lost. The search runs on the measured thread, and must read. |
| A larger heap for the tests of real processes | No test's limit, timing, workload or seed changed. The same commit runs one test for every three cores, where it ran one for every two, so **the host is less busy than it was.** |
| `AcceptorTest.olderServerIsBelieved...`, and its fix | New, and sound. Each Hello with the new tag excuses one rejection, up to 256, so a bad key is still reported. |
| `ReadingBoundTest`, seed 9139, and the standstill that a follower takes off | New, and sound. It makes no notice late, beyond the microsecond by which a gap's reading is raised. No more is taken off than the bound contains, even if the report is from before the set-back, and what precedes such a gap still counts as stale. The test does not try that older report. |
