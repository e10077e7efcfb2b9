# hang-1078: a subscriber that polled every 8 s lost its relay for good

**Found by** an independent check, on real processes.

**How it showed.** A subscriber that needed its relay was polled once every 8 s. It read for two ticks and then nothing, and blamed the cluster. `BehindByAgeTest` had shown it at 7 s, and had been eased to 4 s.

**Cause.** A ticket lasts 15 s, and asking for the next and reading the answer take a tick each. The new ticket was in time, but lay in the socket behind the relay's other datagrams. The first of those found the old ticket expired, and ended the session. A new session takes several polls close together.

**Fix.** Such datagrams are now held, up to 1 MiB, until the ticket has been read or the socket is empty. Nothing is believed without a valid ticket, so a revoked relay gains no time. Asking at every poll, as the check proposed, reaches only 7.5 s; a grace for the reader's own pause would have doubled the time for which a revoked relay is believed.
This works up to the 10 s after which a source forgets a silent reader. Beyond that `whyNoSource` says that the subscriber is polled too seldom.

**Test.** `BehindByAgeTest.aUdpSubscriberThatPollsOnceInSomeSecondsIsToldThatItHasCaughtUp`, at 7 s again and at 9 s. It failed before the fix.
