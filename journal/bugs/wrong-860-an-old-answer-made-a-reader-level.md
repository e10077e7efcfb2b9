# wrong-860: an answer from before a pause made a subscriber level

**Found by** an independent check, as a lead: a polling subscriber got `onCaughtUp` although its next message was 4.1 s old.

**How it showed.** Over UDP, a subscriber that was behind read its last message, and was then not polled for 15 s. A message came in the eleventh second, when its source had forgotten it. Its next poll said that it had caught up.

**Cause.** An answer about the stream's end counted if it had been asked for at about the time of the reader's last progress. It could then wait in the socket for any time.

**Fix.** A return from a pause of over half of `behind_after` counts as progress does, so only a new answer shows the end (`StalenessTracker.isLevel`).
Until that comes, `poll` says that there is something to do, as it already did after 2 s, so a caller that polls until there is nothing to do is still told.

**Not taken.** A limit on the answer's age would never be met on a path whose round trip is longer than that.

**Test.** `BehindByAgeTest.aSubscriberIsNotToldThatItHasCaughtUpByAnAnswerFromBeforeItsPause`. `aSubscriberThatPollsOnceASecondUntilThereIsNothingToDoIsToldThatItHasCaughtUp` guards the second half.

**Cost.** After such a pause, a UDP subscriber that is not live has something to do for a round trip, or for a second at most.
One that makes a single poll between such pauses, whatever that returns, never has a new answer. It becomes level only at a recent message ([other-846](other-846-a-timed-poller-never-caught-up.md)).
