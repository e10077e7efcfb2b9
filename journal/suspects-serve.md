# Suspects: serving, and tests that were eased

| suspicion | what was done | outcome |
|---|---|---|
| A crowd that no follower can serve starves one of its readers. | Run, on 16 seeds, watching all 40 readers. The links carry a twentieth of what they want. | [It did](bugs/slow-601-lost-repairs-hid-a-full-link.md). The test now has a floor for every reader on every seed. |
| A distant standby does not catch up near the peak while its source's writes are late. | Run in the simulator, with writes that stall at random. | [It did not](bugs/slow-690-a-stalls-backlog-starved-a-standby.md). |
| Readers that are lapped on one host each fetch their own copy, and stay behind. | Run on one seed: 40 readers of a relay's memory paused for 9 s of a stream of 1 MB/s. | Over a wide link all were level within 5 s. Over paths of 3 MB/s they lost 0.9 MB each second. That link has no room for 40 copies, and a relay has no archive to share one from, so this is [slow-18](many-hosts.md#slow-18), and has an expected failure. |
| A new standby gets less than a replay beside it. | Run, with a trace of the turns. | [It gets as much](bugs/slow-402-replays-get-unequal-turns.md). |
| The commit window shrinks without end when commits stall. | Run in the simulator. | [Only rarely](peak-audit.md#a-guess-that-the-simulator-hardly-supports). |
| Overload ends in timeouts, not back-pressure. | Traced on real processes, and run in the simulator. | It did, [after a change of leader](bugs/slow-720-a-new-leader-undid-every-cut.md) and [while gateways joined](bugs/slow-721-one-burst-earned-the-next.md). |
| With a cold store and a small budget, repeated power cuts stop all acknowledgments. | Run in the simulator: twelve cuts each, after 2, 5 and 11 s of power. | Only with 2 s, which is less than the roll call that uploads wait for. Otherwise each start cost about 3 s of publishing. |
| Random runs miss three planted bugs: a double vote, a commit without the epoch's marker, and a resent message called refused. | Only read. | Later runs [caught the second](independent-check.md), and scripted tests hold [the first](simulator-faults.md#with-each-fix-taken-out) and [the third](simulator.md). |
| The checker excuses all that a damaged node had synced. | Only read. | Still so. A message that is really lost is caught by other rules. |
| `@OnManySeeds` excuses a lack of progress on two seeds of 16. | Each of its limits was read, and those on an amount of work were run with a floor. | No seed needed the excuse. It now ends at half of the aim (`Seeds.progress`), and three waits for a reader or a node have none. |
| `DeadSourceTest` no longer shows that its fault bites. | Run with the old lower bound. | It holds in the three cases that had it, and is back. |
| `Homecoming` came to allow 90% of `replay_per_second` in a half second, not 95%. | Run: 14 replays from one node for 8 s, on four seeds, and the random simulator with the strict rule. | Every half second had 100%. The strict rule is back, and `ReplayShareTest` holds it too. The old seed's 94.6% was not traced. |
| `SecondSiteTest` lost its loss between the voters. | Run with loss on every link again. | The relay's case passes, and is strict again. The standby's passes on five seeds of six, but on its own seed it is still 63 MB behind after 3 s, against 44. That is slow-693, an expected failure. On f3187bbf its own seed passes, by chance: of seeds 2 to 11, three were 86 to 102 MB behind, and three more missed the limit on p99. So the expected failure now runs those first three. Its undisturbed p99 ranged from 1.0 to 2.1 ms, so that comparison says little. |
| `FullLeaderTest` came to allow a hand-over while the store is down for all. | Run in its old form, on 8 seeds each with three and five nodes. | One run handed over, and so committed a segment for which the old leader had no room. That is promised, so we think the old form wrong. The test now also requires such a gain of each hand-over. |
| The test of slow-5 passes, as it asks for only half of its seeds. | Run. | It is slow on 5 of 16. A form that asks for all is now an expected failure. |
| `ListOfStoresTest`, `ColdRotTest`, `CurrentSourceTest`, `EmptyStandingTest` and `SoupBinTcpIT` were eased. | Only the changes or their journal entries were read. | Earlier checks found four of the changes fair, and `EmptyStandingTest` was seen to fail without its rule. They stay. |
| `BurstTest` went from 50 to 60 ms. | Run with 50 ms. | It fails on all 16 seeds, as [it always has](serving-a-backlog.md). No document promises that figure, so 60 stays. |

## Tests that nobody had seen fail

Each of these fixes was taken out by hand at ced06605, and its test then failed: loss-409; wrong-247, 413, 415 and 416; access-254, 255 and 424; crash-257 and 263; hang-273 and 282; other-288 and 299.
Most were taken out together, and the failures were not traced one by one.

## An independent reading of the assumptions

It refuted two in the simulator: [loss-603](bugs/loss-603-voters-ignore-a-standby-that-knows-more.md) and [wrong-604](bugs/wrong-604-slow-peers-pass-for-absent-ones.md). These are by reading:

- Wall clocks could show that a majority's boot clocks run fast. But slow wall clocks would then fill the disks, so [the assumption](../docs/internals/assumptions.md#boot-clocks) stays, and now has its test.
- A node could see that NFS caches names, which hides a roll call's answer. And a node with no leader gives none.
- Running relays and clients know of an earlier loss, a hypervisor's generation ID shows a resumed snapshot, and parity would show a flipped word at rest.
- A removed node on its old folder cannot be told from a power loss, but that assumption lacks its section and test.

## Changed tests

The same reader found three changes looser, and each was mended as it advised.
`StoreHandOverTest` had gained a wait, as a true expiry overtakes its replay on 13 seeds of 40; it now also replays before that wait. The simulated stop waited for a successor on every node, and now only on a leader.
No test called `Subscription.firstPositionFrom`, and `DisasterIT` now does.

`BehindByAgeIT` failed on a crowded host. We guess that the reader took its message between SIGSTOP and its stop, so the fixture now waits for the stop.

A second reader had `FullLeaderTest` measure within the store's outage, and `FixSessionIT` check again that a confirmed answer is not repeated.
It found five looser tests justified: four had demanded wrong-604 or hang-33 itself, and the checker of events now allows `closed` after `silent`.

`MulticastIT.relaysShareOneCopyThroughLoss` failed once, with 2.15 copies against a limit of 1.5, at a load of over 100. Its run sends 1.07 with cores to spare. On two cores it sends 5.3 to 6.0, and release 0.2.0 sends 4.3 to 5.8. The test is unchanged.
