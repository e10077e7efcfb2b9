# The bugs that were found up to 9013643

Later ones have a file each: see [the index](README.md).

The first version ran at once, and passed its process tests and its benchmark's checks. All of these were in it or came
soon after. The process tests and the benchmark found none of them.

## Could have lost data or given a wrong answer

| bug | found by | fix |
|---|---|---|
| A "unanimous" election counted votes that never held at one moment, and a node that dropped its log could vote twice | an independent review | [confirming-a-unanimous-election.md](../confirming-a-unanimous-election.md) |
| The first fix for that still let a stale winner lead an epoch that had had a leader | the model | the same |
| A replaced host was trusted when it came back with its old disk and witness | an independent review | [admission-numbers.md](../admission-numbers.md) |
| A stride that held a truncated tail was served and copied; a flipped bit in the leader stopped all its followers | an independent review | [checksums-are-not-enough.md](../checksums-are-not-enough.md) |
| One wrong clock froze all later timestamps | an independent check | [majority-clock.md](../majority-clock.md) |
| Different lists of members, a majority of empty disks, or disks behind the cold tier silently lost or forked the stream | two independent checks | [accepting-a-loss.md](../accepting-a-loss.md) |
| Accepting a loss could deliver other bytes at an acknowledged position, or erase an acknowledged log | two independent readings, before its release | the same |
| The witness of a replaced host bore out a stale backup of its replacement | simulator | [simulator-faults.md](../simulator-faults.md) |
| A follower with epochs 6 and 9 met a leader with 6 and 8, and cut its log at the end of the leader's 8: in the middle of one of its own batches | simulator, 1 seed in 40,000; 15 in 3,000 once leaders were silenced in a row | 970f156 |
| An epoch's marker could spill past a checkpoint that did not know the epoch, so two diverged logs could be taken to match | a property of `Ledger` | 9b9fb14 |
| Until its next sweep, a node went on sending to a revoked key; one that had been down or paused sent it up to 48,855 messages from after the revocation | independent check | [revoked-readers.md](../revoked-readers.md) |
| A node that began a fresh copy forgot the revoked keys, but could still serve the cold tier | an independent reading | e3c8d47 |
| A `Gateway`'s message that was unknown, and then turned down for lack of room, lost its number and its place to later calls | independent check | [queues-bounded-in-time.md](../queues-bounded-in-time.md#an-unknown-message-keeps-its-place) |
| `verify --cluster` reported damage if it or a node was paused for 3 s in the middle of a read | independent check | [verifying-what-expires.md](../verifying-what-expires.md) |
| `verify --cluster` did not report damage in the last segment if the node mended it while it was read | an independent reading; no test holds it | `Audit.digest` |
| A node that had just returned let a revoked key read earlier messages | independent check | [revoked-readers.md](../revoked-readers.md); narrowed, not closed |
| A listener that threw, or polled, in the middle of a run of answers gave later messages the wrong positions | reading | a9ef252 |
| A retry could be called *refused* while an earlier copy might still arrive | reading | a905912 |
| A position near 2⁶³ in a reader's demand overflowed a check, and uncommitted bytes were sent | reading | 6699997 |
| A follower of a deposed leader could catch up into a later epoch and go on reporting to the old one | reading | 80c458f |
| Read-ahead could evict the stride about to be sent; restarted term buffers stayed "current" at position 0 | reading | bb6553e |
| With the start record and the oldest segment both lost, the next file was taken for the start | simulator | 8993cc8 |
| A repair cut short before its sync read as intact, and was never synced | simulator | c6ba6fe |
| A committed position was called "past the end" by a relay whose lease had not yet run out | simulator, 1 seed in 43,000 | 73a881e |
| One node's wall clock jumping forward expired its whole archive | reading | f8fc4ae |
| A relay's key could pose as a node's feed, and supply a false history to a node that was catching up | reading | e8f9475 |
| A new leader served a session whose key had been revoked while it trailed the log | simulator | f5ebdbc |
| `verify --cluster` could be served strides that an earlier reader had left in the feed's cache, however long ago, and so miss or misplace damage on the disk | a test that is now in `SealsIT`, held to 2 cores | `StrideCache.forgetIdle` |
| `verify --data --head` passed a forgery in the oldest segments, once their seals had been blanked | an independent reading | `Audit.unchained` |
| A leader whose clock was behind stamped young messages as old, and the majority's right clocks expired them | an independent reading | `Roster.stampNs` |
| After clocks had been briefly ahead, one damaged object made a node call it, and all that the store held before it, expired | an independent reading | `Steward.passGap` |
| On a disk that was not yet full, the second look at the cold tier came long before the local copy went, so what the store lost in between was gone for good | independent check, deleting objects by hand | `Retention.fullFrom`; [cold-tier.md](../cold-tier.md) |
| Between two stores of one thread, another could see a segment as held but not yet checked, recycle it, and record that it had expired; its loss from the store would then have passed for expiry | an independent reading; argued, as the simulator cannot stop a thread there | `ColdTier.onChecked` |
| A forged rejection could end a subscription | a test of forgeries | 8f2a09b |
| A rolled-back host that was given a stale backup of its replacement was in good standing, without what it had acknowledged | [simulator](../simulator-faults.md). No test had mixed one host's witness with another's disk | `Storage.bearsOut`; `StaleWitnessTest` |
| After a change of source, or through a relay, a subscriber got stale messages without being told | [simulator](../simulator-faults.md), 3 seeds in 50,000. Commit times had been assumed to arrive in order, and only 1,200 seeds had been run | `CommitTimes.generation`; `BacklogTest`, `CommitTimeCacheTest` |
| A relay that read from the archive took a whole stride for as new as its last byte, with the same result | [simulator](../simulator-faults.md). The tests of age never left memory | `Outlet.supply`; `TrailingRelayTest` |
| One stale heartbeat cancelled `--accept-loss`; and the first fix left a needless flag armed, so that it accepted a later loss unasked | `AcceptLossTest`; an independent check | The flag lapses once a peer is present, or a leader has lasted for two announcements |
| A vote that was cast just before a node heard that it had been replaced left after its witness had gone | seed 14280 at 154007c | The socket is flushed first |

## Could have stopped or starved something

| bug | found by | fix |
|---|---|---|
| After an outage, retries that needed the archive made whole backlogs be resent, which then needed the archive too: the cluster never caught up | independent check, at 30,000 msg/s | a42a0cc |
| A full disk on the leader alone refused all publishing | independent check, on separate machines | 18882d7 |
| A subscriber of one relay hung silently once its position had left that relay's memory | independent check | 8778a2c |
| Deadlock when only a recovering node had a whole copy of a stride (standing.md) | simulator | 1849ab4 |
| A follower that could hear the leader but not reach it stayed "current", and its subscribers stalled | simulator | 0dabf30 |
| Nodes that lacked, or could not read, the same expired bytes each waited for the other | simulator | 51951c4, 7d79f6a |
| A subscriber asking a relay for an expired position was never told | simulator | bbeb231 |
| Segments that expired before their upload left a gap in the cold tier. While a stranded node held up the deletion of what came before, a subscriber in the gap was neither served nor told | simulator, seed 22887 | `Steward.passGap` |
| Damage stayed: in the unfinished last stride, near the edge of memory, or long expired | simulator | b6771ce, 6f4e88d, 0994198 |
| Gateways in a crash loop filled a lane with their own dead sessions | simulator | 6eea57c |
| One publisher could fill every disk with fences | reading | ebfe139 |
| A folder under a pipe's name stopped the node | reading | 2fc597a |
| Strangers' inquiries could keep the core busy checking keys | reading | e8f9475 |
| An upload was left to a peer that was cut off and lacked the segment, so the leader's disk filled | simulator, seed 709 | `Roster.goesFirst` |
| An upload cut short left an object with no index, which was taken for the cold tier's start; readers of the segments after it, which had aged off the disks without being uploaded, waited for ever | simulator, seed 15366 | `ColdReader.first` |
| A follower that heard the leader but no majority could confirm no seal, so it kept its turn to upload, and never recycled even what others had stored | simulator, seed 20638 | `Roster.goesFirst`, `Porter.doWork` |
| A node that had lost its start record fetched the whole cold tier, only to recycle it | simulator, seed 5991 | `Steward.giveUpWhatHasGoneCold` |
| An imprint that a kill had left unsynced was never synced | simulator, seed 8645 | `Catalog.settle` |
| A new publisher was turned away on a measurement of room from before it asked | simulator | `Registrar.roomWasMeasuredFor` |
| With more old retries than the archive could look up, the same connections always won the free places, and the last got nothing for 20 s | independent check, at 30,000 msg/s on an overloaded host | `Recalls` serves them in turn, which ended only the bias; then [old-retries.md](../old-retries.md) |
| After an outage of the cold tier, publishes were refused for want of room while the leader's own metric showed room: uploads had resumed, but the thread that checks them was still resting | `ArchiveIT`, in 2 runs of 16 | an upload counts as progress in `Retention` |
| On a busy host the first upload, with the S3 client still starting, took over 3 s, so publishes were refused though the store had never failed | independent check: `ArchiveIT` ten at once on 16 cores, 6 runs of 20 | 3 s only once a call has failed, and otherwise 20 s |
| If the sync of a late node's first imprint failed, the imprint could still be read, so the node took it for agreed and never joined its chain to it; it sealed nothing more, and so recycled nothing, until restarted | simulator, seeds 20527 and 44497 | `Agreement.onAccount` |
| A wiped node's copy was overtaken by recycling, time after time, for as long as the load lasted | independent check, at peak | [copying-against-recycling.md](../copying-against-recycling.md) |
| A revoked key could publish for up to 100 ms after `key revoke` had returned | independent check | a sweep before each receive |
| In the plain client, a retry that could not be looked up held up every gateway of its connection without end | reading the code | [old-retries.md](../old-retries.md) |
| A sweep before each receive missed what a lane had already taken in, so a message could follow its key's revocation in the stream | reading the code | the sequencer checks the key; `RevocationTest` |
| Hundreds of subscribers that trailed each took a share of a node's link, and acknowledgments were 5 to 13 s late | runs on separate machines | [one-allowance.md](../one-allowance.md) |
| A relay that had lost most of a window was throttled as if it only asked again, and stood still for seconds | a run on separate machines | the lowest gap first, and repairs earned by progress: [one-allowance.md](../one-allowance.md) |
| After three wipes in turn no node had the chain of seals, so none could seal or recycle | simulator, seed 9611 | standing waits for it: [seals.md](../seals.md) |
| A wiped node joined that chain past its own segments, and could never recycle them once its peers had been wiped too | simulator, seed 44819 | `Agreement.joins` |
| Clocks went back after a gap in the cold tier had expired, and a reader there was neither served nor told | simulator, seeds 26275 and 55780 | [remembering-expiry.md](../remembering-expiry.md) |
| The first fix for that let one node's wrong `retention`, or a moment's wrong time on a majority, empty the cold tier; and it changed the layout of `start` | independent check, within the hour | the same |
| The node whose turn it was to expire the cold tier went by its own `retention` alone | reading, after that check | `Roster.majorityTimeNs` |
| Two subscribers on bad links starved every other replay on their node | independent check | [one-allowance.md](../one-allowance.md) |
| A node that had just caught up warned that its room would last a second | independent check | `Forecast.restart` |
| A node far behind kept its turn to upload, as long as it gained at all, so the others' disks filled | reading the logs of that check | `Roster.onAccount` |
| Once commits took over 6 ms, the busiest gateway at peak fell behind without end | a catch-up on a full disk queue | [session-share.md](../session-share.md) |
| A subscriber went back to a batch that was damaged in shared memory every 50 ms, and so never fetched it from a source that took longer | an independent reading | it stays away until it is past that batch; `DamagedMemoryTest` |
| In a crowd, a distant subscriber had 64 KiB for each round trip, and fell behind to the end of memory on an empty link | an independent reading | one that the allowance paces has its whole window; `FarReaderTest` |
| One answer from a near reader made a distant one's round trip count as a queue for seconds, so short replays nearby kept it behind for good | an independent reading | `Distance`; `FarReaderTest` |
| A follower whose calls to the store hung, and so never failed, kept its turn to upload for ever, so all disks filled | an independent reading | `Roster.hangs` |
| With 128 objects that have no index at the start of the store, nothing there expired again | an independent reading | `ColdReader.oldestNames` |
| With full disks, an outage of the cold tier stopped publishing after 16 segments, though the node reported far more room | independent check, on separate machines | [cold-tier.md](../cold-tier.md) |
| On a disk whose syncs took 10 ms, the stream was held to 1.6M msg/s | independent check, at peak | larger writes: [returning-at-peak.md](../returning-at-peak.md) |
| On a busy disk a restarted node copied more slowly than the stream grew | the same | `ReadSize`, and a faster start |
| On a saturated disk it got only a live writer's share, and never gained | the same | `Haste`, and whole backlogs in one write: [returning-at-peak.md](../returning-at-peak.md) |
| A sealer or an uploader that had fallen behind memory could stay behind for as long as the load lasted | samples of each thread's disk traffic | `Forerunner`; `ColdTier.take` |
| A stall of a whole host cost an election, as a node counted its own stall against the leader; and overload unseated leaders that were only late | independent check, flapping a follower | `Election.onStall`, `ElectionTimer.leniencyNs`: [election-timeout.md](../election-timeout.md) |
| With a slow store, uploads went out of order and multiplied, the lead changed hands, and publishes were refused | independent check | [slow-store.md](../slow-store.md) |
| While the sequencer had no room, one session of a lane got all that was freed, and the others starved | the answers in that check | it keeps its turn: the same |
| While `replay_per_second` was the limit, one distant reader took all of it | simulator, seed 14528 | the same |
| After restarts of every node at two segment boundaries in a row, no leader could ever commit | simulator, seed 63818 | [a-stale-commit.md](a-stale-commit.md) |
| Under lasting back-pressure, a large message starved on a shared `Connection`, for 61 s | independent check | `Claim`: [a-full-connection.md](../a-full-connection.md) |
| A `Gateway`'s messages timed out unsent on a cluster that was only slow; its outcomes came up to a timeout late; `close` hung if a callback published | independent checks | the same |
| A client that was pushed back spun | `top` | the same |
| With a slow store, all nodes came to upload the same segments, and nothing was sequenced for a minute | our runs of that check | [slow-store.md](../slow-store.md) |
| A subscriber tried a damaged batch in shared memory over and over | reading the code | `LocalStream.distrust` |
| A role or result out of range threw in a client | Jazzer | 577b7c2 |
| On a slow cluster, a runaway gateway made the others time out for up to 56 s, on its own `Kestrel` and on its lane; and a twin that lagged held up its `Kestrel`'s gateways | independent check | [queues-bounded-in-time.md](../queues-bounded-in-time.md) |
| Readers of a follower whose link was full fell many seconds behind, and stayed there | independent check | [a-crowded-follower.md](../a-crowded-follower.md) |
| `verify --cluster` waited 3 s on each node for every segment that expired while it ran | independent check | [verifying-what-expires.md](../verifying-what-expires.md) |
| Recovery took an older copy of its first segment for committed, so the node crashed at every start | [simulator](../simulator-faults.md). No fault had left valid but stale bytes | `Recovery.attempt`; `OlderSegmentTest` |
| On a quiet stream a flipped bit stayed in memory, stalled the node's readers, and was written again with the tail | [simulator](../simulator-faults.md). The one scenario flipped an uncommitted bit, under load | `Mender.scrubMemory`; `QuietMemoryDamageTest` |
| After damage to its newer ballot slot, a node ran in good standing marked as lost, so one more lost disk blocked elections | [simulator](../simulator-faults.md), in a swarm run. The mark was new, and the witness did not cover it | `Storage.bearsOut`; `DamagedBallotTest` |
| A segment whose imprint no running peer had was never recycled, so the leader's disk filled | [simulator](../simulator-faults.md), 2 seeds in 40,000. It takes several wipes in quick succession, or damaged imprints, which no fault had made | `Steward.hasDigest`; `OffloadScenarioTest` |
| A recovering winner of a unanimous election that lost one voter never gave up, and kept two sound nodes from serving | [simulator](../simulator-faults.md), 1 seed in 50,000. It counted itself toward its majority, which was right while it gained standing by its own sync | `Quorum.heardNs`; `RecoveringLeaderTest` |

Seeds drift as the code changes, so 709 and 5991 are held by `followerThatIsCutOffFromTheLeaderAloneDoesNotKeepTheOtherFromUploading`
and `nodeThatHasLostItsStartRecordDoesNotFetchWhatHasGoneCold`. Each fails with its fix taken out.
| Runaways of one `Kestrel` got uneven bytes, and a `Connection`'s messages timed out on a slow store | the audit | [credit-and-fair-queueing.md](../credit-and-fair-queueing.md) |
| Live readers, and replays 2 s behind, slowed publishers on full links | the audit | [link-scheduler.md](../link-scheduler.md) |
| A slow store was half idle, uploads moved with the lead, the lead changed four times after a hung store, and a restarted node passed its `disk_budget` | the audit | [room-and-uploader.md](../room-and-uploader.md) |
| At 0.4 MB/s almost nothing was stored, apparently as four uploads at once outlasted the S3 client's timeout | `bench/slow-store` | the same |
| A leader whose own calls to the store failed refused publishers while a peer was uploading slowly | an independent check | A peer that holds the lease shows that the store is up |
| A returning node copied too slowly or held publishers back, and feed threads raced for the replay budget | the audit; reading | [disk-scheduler.md](../disk-scheduler.md) |
| A wiped node stopped once its copy passed 2 GiB | a benchmark | An `int` overflowed |
| A capped key's credit passed to its slot's next session, and one slow or lossy reader throttled uploads or other readers | an independent check | `FairShareTest`, `LinkSchedulerTest` |
| After a failed sync of the folder, a node went on to rename a file that it had already renamed, and stopped | seed 6718 at 154007c | The old name is forgotten before the sync |
| A reader of a relay's memory waited for ever if the relay started again at the very end of an idle stream | seed 34926 at 154007c | It now looks at the floor too |
| A leader that was deposed as it woke did not log that it had been held up | reading | It logs that as it resigns |

## In the simulator and the harness

| bug | found by | fix |
|---|---|---|
| A bit flipped between a write and its sync was in no record of what the disk held before the damage, so the node was blamed for a batch that it had synced | seed 7573 | `Folder.copyBeforeDamage`: that write counts once it is synced, and not before |
| The world goes on inside a disk call, and other workers' calls nest in it. At 26 deep one call lasted 16 s, so 2 s of load became 21 s, more than the replay budget could serve within the limit; and a wait of 5.7 s passed a limit of 5 s | seed 8446 | `World.interleave`: the same stalls within a run, but they add no time from 50 ms after its end |
| Standing was sampled once a millisecond. A node that gained it, reported, and was overtaken by recycling within that time was judged by its emptied disk, though it had caught up | seeds 35375 and 98870 | `Member.hasPaid`: what it owes is checked when it first serves. No run changes |
| Three readers of one node were owed more than its `replay_per_second` allows in the 5 s that they were given | seed 14528 | `Homecoming`: more time, only while that node sends all that it may. Independent readers rejected three laxer forms; the last named the one change with which it would accept, and that was made. The wait for a bare majority's replay had the same flaw, met it on the same seed later, and now has the same rule |
| The test that a short copy is hurried relied on chance: its slow disks slowed the stream too, so one start in four gained unaided, and it passed even if hurrying did nothing | a change to the client moved it onto such a start | Two tests: one in which the copy cannot gain, and the old case from 30 starts. An independent reader planted 27 faults, rejected our form as less strict, and gave the one that we took. We then [guessed wrong twice](../returning-at-peak.md) about why the first sometimes never ended. A second reader confirmed the true cause, rejected our next form because it passed a hurry that began six segments late, and gave the two cases that are in |
| The test that the stream goes on at a slow store's pace passed at an eighth of it | an independent reader | It now has a floor. On other seeds than its own it fails 4 times in 41, as a slow call outlasts its last wait; we did not lengthen that. When its own seed came to fail too, the slow calls were made to end with the fault. An independent reader accepted that: over 40 seeds the old form failed 6 times at 8b953cb and 5 times now, and the new form never. It does show that one follower's slow call can hold publishers up for over 5 s |
| The rule for late readers summed progress over all nodes, so one node that sent more than its reader gained cost another its excuse | seed 14528 | `Homecoming` judges each node by its own readers |
| `DisasterIT` expected a message to keep its position after a loss, though it could kill the survivor before that had the marker of the message's commit | one run of the build | It waits for the marker. Its assertions are unchanged |
| Of five nodes, one synced epoch 8's marker, was restored from an old copy, and copied a stale leader's marker of epoch 7 while it recovered. That marker had then been on three disks, as had a batch of epoch 6 at the same position, which epoch 8 committed. The checker chose by the batches' own epochs | seed 81880 | `Chronicle.extend` chooses the log that has had the latest epoch on a majority |
| The rule for late readers took what a node sent to a relay that was catching up for waste. We first guessed that it went to sessions that readers had left; a trace of each session showed the relay acknowledging all of it | seed 14528 again | `Homecoming` counts what a relay acknowledges |
| After two flips in one byte of memory, the checker took the byte between them for the sound one | seed 94749, with a fix taken out | `MemoryDamage.flipBit` |
| A test listed the cold tier while an upload was renamed, and threw | the build | 68db45d |
| Test clusters took ports from 17,000 to 32,000 even on a host whose kernel hands those out, so a node could find one of its own taken | `chaos` on such hosts, seeds 97001, 97200 and 97300 | `Ports.outside` |

## Open

The [known issues](../../docs/known-issues.md) are the current list. These are older, and say what is known of each.

| bug | to repeat | what is known |
|---|---|---|
| On separate machines with jitter and full links, readers double the publishers' p99, and use only part of what is left | [link-scheduler.md](../link-scheduler.md) | Four versions of the tolerance were tried. It falls short of promise 4 |
| A light gateway on a runaway's socket waits for about five commits | `FairShareTest` | Requests are answered in order: [credit-and-fair-queueing.md](../credit-and-fair-queueing.md) |
| With nobody publishing, the replays of one follower sometimes got 3 to 11 MB/s each, on separate machines | [the check of a87bf1b](../audit.md#the-check-of-a87bf1b), finding 4 | Both suspects, the allowance and reads of a fixed size, are gone. It has not been tried again |
| One run at peak with failures had a p99 of 17 s, on a disk that was saturated from a catch-up onward | the same, finding 2 | `catch_up_priority` now decides who waits. Some runs at peak on disks of limited bandwidth still stall, on the old code too, and that is not traced: [disk-scheduler.md](../disk-scheduler.md) |
| A leader that passes the upload lease on may have one segment uploaded twice | `SlowStoreScenarioTest` | It does not wait for its read-back. Only the work is lost |
| On an overloaded host, 155 of a `Gateway`'s outcomes came up to 0.32 s late, and rubbish datagrams once coincided with an election | the check of e3c8d47 | Not traced, and not fixed. Both rules held in the next check, but that host was quieter |
| On an overloaded host a live leader is sometimes voted out | 18 busy loops on 8 cores: 1 run of 48; perhaps [the check of 2d894bc](../audit.md#the-check-of-2d894bc), finding 2 | It follows a stall of the leader that outlasts the timeout: [election-timeout.md](../election-timeout.md) |

**What to learn from it.** Reading found more wrong answers than running did, and most were in the client and at the
edges, not in the election. The one consensus bug that the simulator found took 40,000 seeds, until a fault was aimed at it.
