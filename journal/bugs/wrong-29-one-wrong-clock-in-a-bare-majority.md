# wrong-29: one wrong clock in a bare majority stopped the timestamps, or set them ahead

**Found by** reading, and admitted in the known issues; both ways were then shown in the simulator.

**How it showed.** With one node down and one clock an hour slow, every message had the same stamp. And a candidate with a fast clock that was paused while it awaited a vote stamped seconds ahead, after which time stood still.

**Cause.** Of two clocks that disagree the earlier is believed, and stamps never go back. A vote that was read after a pause could have been sent at any time during it, and within that span the leader believed its own clock.

**Fix.** While a known clock is later, stamps go on from the log's last at the pace of the monotonic clock. That stamp was within a second of a majority's clocks, so no new one is further ahead of them. A vote that is read
after a pause of over a second is dropped, and asked for again.

A follower also notes when it first saw the last stamp, so a quiet spell before the election counts too. An independent check then found the tolerance taken off twice, so that stamps fell 2 s further behind each time the slow node led. They now keep the log's pace.

**What is left.** If the new leader was restarted after the last stamp, the stamps trail by that stamp's age at the restart. No monotonic clock spans that time. A slow clock with a right one looks the same as a right one with a fast one, and the log
rules out only what is before its last stamp.

**Tried.** The witness kept through a restart when the last stamp was first seen. An independent check showed that stamps then went ahead again after a majority's fast clocks had been corrected. That is worse than trailing, so it was undone.

**Later.** [The log's clock closed the restart](../assumptions.md#wrong-29-was-refuted). Only an outage of every host is left.

**Test.** `WrongClockTest`; its test of that outage is expected to fail. **Cost.** None.
