# wrong-10: a stale message came with no notice

**Found by** an independent check of 9013643.

**How it showed.** Subscribers got messages that were seconds old with no notice: behind a follower that had been cut off or restarted, over the shared memory of a node that trailed ever further, and over
SoupBinTCP. `Subscription.lag` gave seconds on a quiet stream, and a subscriber that was paused with its source was falsely told that it fell behind.

**Causes and fixes.**

- A follower dated commits from when it learned of them. It now dates them from when the heartbeat was sent, and a heartbeat to a follower that trails carries the ages of what it lacks (`CommitAges`).
- A reader of shared memory left its node only when nothing came. It now also leaves one that has not been current for 700 ms, and attaches to such a node only if no source serves it over UDP.
- A SoupBinTCP reader now gets a Debug packet when it falls behind, and when it has caught up.
- `lag` measured the marker that follows each commit. It now takes in what has arrived, and measures the next message.
- An offer was dated from the start of the poll that read it. The clock is now read again.

An independent check found that the ages left no room for a heartbeat's trailer, which stopped the leader if the `mtu` was small (`leaderWithASmallMtuOutlivesAFollowersLongAbsence`).

Another found that a reader which left a stopped node was told that it had caught up, as its new source's first offer made everything look recent. What the last source knew now counts too (`BacklogTest`).

**Tests.** `CurrentSourceTest`, `aSubscriptionThatHasReadEveryMessageHasNoLag`, `aReaderThatStallsIsToldThatItFellBehind`.

**Cost.** A heartbeat to a follower that trails is up to 672 bytes longer. A SoupBinTCP client that takes every Debug packet for an error must learn these two. `lag` may throw as `next` does.

**Later.** An independent check once saw `isBehind()` false while `lag()` said 2.8 s, just after a change of source. Only the lag used what the earlier source had known. Both now do (`BacklogTest`).

**Open: a SoupBinTCP reader that stalls.** An independent check found that the kernel took some 4 MB before the relay's write waited, so a reader got 7,850 messages of 2 to 10 s with no notice. The relay's share is now 128 KiB
([hang-22](hang-22-soup-dropped-a-slow-publisher.md)). The rest cannot be fixed within that protocol. The reader's kernel acknowledges bytes whether or not the program reads them, and its heartbeats name no number, so the relay sees the same in both cases; and
a notice could not overtake what has been delivered.

**A commit that only a dead leader knew of.** An independent check found that it was dated from its successor's, so an acknowledged message could come seconds later with no notice. No node can tell
whether the dead leader had committed it, so the new leader assumes that it had, as soon as the new leader received it (`InheritedAge`). A leader that wrote those messages itself knows better. After a restart no monotonic clock
reaches back so far, and the timestamps are used. Followers are told these ages in a heartbeat, and take no commit from a new leader before that. The simulator's rule against false alarms now counts an inherited message from its
append. Tests: `UnheardCommitTest`. Cost: after an outage of over `behind_after`, a notice also comes before inherited messages that had not been committed; they are that old all the same. Wrong clocks can cause or hide one after a restart of the new leader.

A further check paused the follower that was then elected, and it dated the message from its waking. Data now counts as received no later than an election timeout after the heartbeat before it was sent
(`oldMessageComesWithANoticeIfTheNewLeaderFindsItInItsSocketAfterAPause`).
