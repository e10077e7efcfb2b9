# Commit times go in the log

**Problem.** A subscriber is behind when its next message has been committed for longer than `behind_after`. Commit times lived only in the nodes' memories, and
heartbeats copied them from the leader. Each way of losing that memory had got a patch: wrong-10, 80, 82, 123 and 124. The last resort was the wall-clock
timestamps, which gave missing notices (wrong-123) and needless ones (wrong-126). One patch caused a deadlock (hang-141).

## Five seeds with a needless notice

At 6fb37ca6 we logged each date that a new leader made, which moves no random draw. All five came from the line in which a restarted leader dated its log by timestamps.

| seed | true age at the notice, ms | age that the leader gave when elected, ms | why the timestamps misled | test in `NewLeaderAgeTest` |
|---|--:|--:|---|---|
| 963004338 | 130 | 1,115 | Its clock was 81 s ahead, and a leader may stamp 1 s ahead of the majority | `restartedLeaderWhoseWallClockIsAhead...` |
| 1470011807 | 61 | 1,055 | The same, by 20 s | the same |
| 1480016626 | 161 | 1,080 | The same, by 89 s | the same |
| 963057360 | 198 | 477 | Its predecessor's clock was 171 s behind | `restartedLeaderRaisesNoNoticeThough...` |
| 1480051123 | 153 | 151, when it was 90 | Its clock was 40 s ahead. It lost the lead at once, but its wrong age lived on in the followers | `shortLivedLeaderWithAWrongWallClock...` |

These three tests, and a fourth for [the deadlock](bugs/hang-141-a-fresh-copy-stopped-short.md), fail at 6fb37ca6 under each of seven seeds of their rig.

## How far should the log's clock reach?

| option | for | against |
|---|---|---|
| A reading in every batch, and age counted from the append | It deletes `CommitTimes`, its cache, `CommitAges`, `InheritedAge` and all waiting | It changes the promise. After any slow commit, every subscriber that has read all there is would be told that it fell behind. `leaderThatKnowsThatItDidNotCommitGivesNoNeedlessNotice` and the simulator's rule against false alarms both forbid that. Every batch grows by 8 bytes |
| Keep everything, and put the log's clock in the timestamps' place | The smallest change; it mends wrong-126 | One date for the whole log leaves wrong-123, and the other patches stay |
| A follower dates what it missed from the append | No waiting | Too old by the commit's latency: in 963057360 the message was 203 ms from its append and 198 from its commit, against a limit of 200 |
| **Age from the commit, written in the log** | Whoever has the bytes has their ages, after any restart, pause or catch-up | `CommitTimes` stays, as the way to tell readers |

Only the last was built; the others were rejected by reading the tests that they would break.

Each marker says how far it dates the log, and how long ago that was committed. A 16-byte `TIME` record begins a batch if the last reading is 20 ms old, which dates
the appends that a new leader inherits. `LoggedCommits` reads both, and `CommitDater` has the four rules. `CommitAges`, `InheritedAge`, the heartbeat's tail of up to 672 bytes, and the
bookkeeping in `Leader`, `Follower` and `Core` are gone. The code is about 300 lines longer, not shorter. The gain is one source of truth.

Readers can still wait, but only for the next marker, which comes in the same stream. A follower that loses only heartbeats used to hold its readers for as long as that lasted, and now
delivers within 50 ms. A leader dates all that is committed when it is elected, which ends the deadlock.

## The checker was too kind

It demanded a notice only by the age since the *last* node had published the message, so it excused a source that took old messages for new. It also excused notices by
timestamps. It now counts from the true commit, and knows no wall clock. It allows two things that it did not: a notice for what precedes a gap in the log's clock, if a node has
started since; and counting from the append as soon as a later leader is elected, before that one's first commit.

The stricter rule and the scripted tests found these mistakes in the first version:

- A marker dated only the marker before it, so a quiet stream got two for each message. Parts with no message are now skipped.
- A follower took any marker's date as proof that nothing later had been committed by then. A leader knows that only after its own first commit.
- A deposed leader woke, found reports in its socket, and dated as new what its successor had committed 3 s before. Its readers now wait until a majority confirms it.
- A restart took the checkpoint's date for a reading, and found an age of 0 (seeds 106 and 279 of 500). Each segment now begins with a reading of its own.

All of them missed one more: an offer's position was still dated by the monotonic clock, so a source that had ever slept caused needless notices. `offerFromAHostThatOnceSlept...` now shows it.

## The two stale messages of 9d93624e

[An independent check](checks-of-the-fixes.md) saw two, and we have no record of them, so we looked for their kind. Three real nodes took about 450 messages a second
for 200 s, while one, two or all were killed or stopped 46 times. Five subscribers noted when each message came.

| build | real processes: over 1.55 s after its acknowledgment, untold | 300 seeds, counting from the first node's publishing |
|---|--:|--:|
| 9d93624e | 2 messages of 89,685, at 2.0 and 2.3 s | 2 fail (135 and 279) |
| 6fb37ca6 | 0 of 83,590 | 0 |
| with this change | 0 of 83,927 | 0 of 500, by the stricter rule |

Both real ones came from tied nodes just after all three had been stopped. That fits a follower that had the bytes and heard of their commit only on waking, which is
[wrong-82](bugs/wrong-82-a-healed-follower-served-stale-untold.md). Both seeds have a restarted leader, as in wrong-123. We cannot prove that the original two had either cause.

## Cost

16 more bytes in each marker, and at most 16 in each 20 ms. The leader reads its clock once more for each batch, about 31 ns. The peak rate was not measured again.
A restarted node no longer learns the ages of what precedes the segments that it loaded, so a replay's lag there is only known to be over `behind_after`.

## A reading does not tell on which side of a gap a commit lies

At 6ead5027, 4 of 8,000 new seeds broke promise 4. In 3001308, 3003752 and 3004404 a subscriber got a message that was 0.8 to 1.9 s
old with no notice (wrong-180). In 3007654 it was told at a message that was 20 ms old (wrong-181). None of 10,000 seeds had failed so at bf784dd5,
so we guessed at a later change. We did not bisect: a trace of every date that a node recorded showed one cause for all four, in the rule itself.
`CommitDater` took a commit to precede the gap if its reading was below the gap's.

- `CommitTimes` merges samples that are within 17 ms, and keeps the later time. The clock does not count a power loss, so the last commit before one
  and the first after it can be that close. The old commit then had the new one's reading.
- A clock that has been set back stands still at the gap's reading. A marker's reading less its commit's age was then below the gap, though the commit was new.

| Option | Result |
|---|---|
| Raise the gap's reading by a slot's width | It mends only the first case, and only for the finest ring. It also counts time that may not have passed. |
| Forget all samples at a gap | It mends only the first case, and a subscriber's lag would show 1.5 times `behind_after` for what is known to be minutes old. |
| Go by position: a date precedes the gap if the marker that gave it does | Chosen. With the seeds' timing unchanged, it mends all four. |

Two smaller changes came with it. A marker now gives its commit's age by the running clock, so a follower that reads it while the clock stands still gets the
true age. And the stale age is added to the counted one, since the old comparison had also covered a follower whose view of the clock trails the leader's.
That last case is argued, and no seed showed it. `CommitDaterTest` scripts the two bugs: without the fix it finds 1 ms for a commit of 5 s ago, and 300 ms for one of 105.

At bf784dd5, seeds 2004149 and 2006765 made no progress: every publisher was still opening after 5 s. In both, a founding had stopped between two stores' identities.
With 065a3bf4 alone applied there, both pass.

## One gap brought on the next

With two threads renamed, which changes their random draws, seed 7300055 told a subscriber that it was behind at a message that was 86 ms old. Eighteen leaders had followed each other in a second.
For over 300 ms no majority had confirmed a reading, so the sixteenth rightly marked a gap. It was cut off after its first heartbeat. A follower learned
an upper bound of the clock only from the answer to its first report, so the seventeenth had none, and marked a gap too. That made the sixteenth's messages stale.

The notice kept to the letter of the promise, and we could have let the checker excuse it. But the bound was there to be had: a vote is cast before the clock starts.
Votes now carry the voter's boot clock, and the first heartbeat gives each voter its bound. The seed passes with its timing unchanged, and
`LogClockTest.leaderThatDiesJustAfterItsGapCostsNoSecondGap` scripts it. A second gap remains if none of the next majority both voted for that leader and heard it.

## A gap's length is often known

Seeds 6005483 and 6007413 told a subscriber that it was behind at messages that were 3 and 44 ms old (wrong-182). We guessed at the second gap above, and were wrong: each trace had only one.
The cluster had been without a confirmed reading for about 300 ms. A leader then appended messages, and was cut off within a millisecond. Its successor was the only voter that had heard it.
One host's clock is not believed so far beyond a confirmed reading, so the successor marked a gap, and everything before a gap counted as stale.

That distrust is right for expiry, which needs a lower bound of the time that has passed. Staleness needs an upper bound, and the successor had one: the gap was at most 55 ms long.

| option | verdict |
|---|---|
| Let the election confirm a reading. | It only moves the window. A leader can append for four election timeouts after its last confirmation. |
| Let the clocks of voters from earlier epochs bear the successor's out. | It avoids these two gaps, but not one whose other voter has rebooted, and it touches what expiry rests on. |
| The new leader alone uses the bound. | If it dies too, the third leader sees a plain gap. |
| **The marker carries the bound,** and an age grows by the bounds of the gaps since, up to the stale age. | Chosen. It costs 8 bytes in a rare marker, and expiry is untouched. |

Our first version looked the gaps up by a message's position. A test showed that a commit which is dated after a gap must not be charged for it, so commits have a list of their own.
Both seeds pass, and `CommitDaterTest` scripts the leader's case and the follower's.
A follower that has heard of a gap, but has not yet reached its marker, still takes it to be of unknown length.

## A follower's clock can be ahead

An independent check traced seed 7701127, at 11d3e9b2 with `QUICK_WRITE_NS` raised to 600 µs. Just after an election, four followers dated a commit 296 to 951 µs before it was made (wrong-184).
A change of leader loses a little time, and a follower keeps its old offset as far as the new upper bound allows. Dates now come from a lower bound of the present leader's clock, `LogClock.minReadingAt`.

The bound that the new leader's heartbeats give is not enough alone. If the first is 900 ms late, as at a follower that was paused, every age would be 900 ms too low, and a stale message would pass for fresh.
So the bound is never lower than the old offset less the 100 ms that a change of leader may lose. The test of whether a commit is recent still uses the higher reading, as it errs safely that way.
With this change alone, the seed passes at that commit.

## A marker that is cut off

In seed 810028272, at 044e3155, a subscriber got a message that was 801 ms old and was not told. Its source had been the last leader. The next one cut off that node's last marker, and set the log's clock back to just before it, with a gap.
The marker's reading then looked 25 ms old. It lived on in two places in `LoggedCommits`: in a sample that reached beyond what the remaining markers had dated, and in the time of the last commit, which proves later commits recent.

Our first guess was the sample alone. With only that mended, the age was 0 in place of 25 ms. With both mended, the seed passes, and `LoggedCommitsTest` has a test for each.

## A reading that is cut off

In seed 844003963, at bbdac2af, a subscriber was told that it was behind at a message that was 76 ms old. A follower had dropped a marker with the reading 514 ms, and its next leader took the clock up at 285 ms, with a gap.
`LoggedTime` kept 514 as the last reading. When that follower came to lead, at 327, it marked a gap of up to 187 ms, though no time had been lost. A node that was catching up added that bound to its ages.

We first suspected a loose upper bound from an old vote. The gap's own reading, 514, showed otherwise. A gap's marker now sets the last reading, as it does on the leader that wrote it. `LoggedTimeTest` scripts that.
