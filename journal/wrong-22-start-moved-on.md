# wrong-22, hang-16 and hang-20: three faults of the subscriber

**Found by** independent checks of 9013643.

- **wrong-22.** `From.START` sometimes threw "expired" before its first message, because the oldest segment went between the search and the first read. Such a subscriber
  now has no fixed place until it has read a batch, and searches again. Test: `readerFromTheStartLooksAgainIfThatExpiresBeforeItHasReadAnything`.
- **hang-16.** A subscriber over UDP that was drained every 11 s never got anything again. Its session had timed out, each round took one step of the handshake, and the cookie was always stale by the
  next. After a gap of 5 s, `poll` now reports work until it has what a source says is waiting, for a second at most. Test: `subscriberThatIsDrainedOnlyNowAndThenGetsWhatIsWaiting`.
  Cost: `next(Duration.ZERO)` may then take that long.
- **hang-20.** A dead relay whose monotonic clock was an hour ahead, in a time namespace, stayed current for that hour. Shared memory whose lease is over 5 s longer than a lease can be is not used.
  Test: `sharedMemoryWhoseLeaseIsByAnotherClockIsNotUsed`. `FanOutTest` had given its made-up source an endless lease, and now gives it a second.

The help of `sub --relay` said "that relay only", though the nodes stand in for a relay by design. It now says so.
