# hang-691: reordering passed for loss

**Found by** an independent check, with real processes behind a proxy. Release 0.2.0 has it too.

**How it showed.** A subscriber 40 ms away, whose path reordered datagrams by up to 5 ms and lost none, got a quarter of a stream of 2 MB/s.

**Cause.** A receiver asked for every gap at once, and the sender counted each repair as a loss. Its window fell to the least, which did nothing to the reordering.
Catch-up, replication and publishers use the same two windows.

**Fix.** `ReorderWait` watches one missing byte at a time. If that comes more often than it was asked for, it was only late, and new gaps are left alone for longer. The messages are unchanged, so an older sender gains too, but an older receiver does not.

A mere duplicate is no such proof, as a receiver often asks several times within one round trip.

**Test.** `IdleLinkTest.subscribersKeepUpThoughTheirPathReordersDatagrams`, whose readers were 9 to 14 MB behind after 8 s, and `ReceiveWindowTest`. In the check's own case, the reader now has 59 MB of 59 after 30 s, where it had 16.

**Cost.** For 8 s after a path has reordered, a real loss is repaired later by about that reordering, and by 25 ms at most. Longer reordering still passes for loss.

The same reordering also passed for a queue, which is [slow-692](slow-692-reordering-passed-for-a-queue.md).
