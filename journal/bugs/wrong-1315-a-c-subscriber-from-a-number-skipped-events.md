# wrong-1315: a C subscriber from the next number skipped events

**Found by** an independent check, on real processes.

**How it showed.** It had opened at the next message's number, and its relay restarted before that came. It never got the event of a gateway that died meanwhile.

**Cause.** The library turned only the start and the live end into positions. The next number moves too: first it is the stream's end, and later the message itself.

**Fix.** Every start becomes its position, except a time and a bookmark.

**Test.** `CQuietSubscriberIT.subscriberThatAwaitsTheNextNumberMissesNoEventWhileItsRelayRestarts`. It failed before the fix.
