# wrong-5 and hang-6: a stale source called itself current

**Found by** an independent check of 9013643.

**How it showed.** `From.LIVE` began thousands of messages in the past, and `messageCount` went back: at a relay that was still copying or got no large datagrams,
a follower that woke from a pause, or a deposed leader that woke. A relay that woke drew its readers back and starved them. Two relays that named each other froze
the stream for good, and both said that they were ready.

**Cause.** Every hop took a fresh lease, from the moment at which it read any word from upstream, if it was within megabytes of that. The leader's own lease ran from a time that its pauses moved forward.

**Fix.** There is one lease. It runs for four election timeouts from the sending of a heartbeat that a majority answered. Heartbeats and offers pass on what is left of it, with the commit
position of that moment, and it holds on a follower or relay once that position is reached (`ReadLease`). A follower counts it from its own clock, which the heartbeat echoes, and a relay
from the offer's time, so waiting in a socket uses it up. A relay's offers also name the relays that its stream comes through, as in path-vector routing, so no ring forms.

**Test.** `CurrentSourceTest`.

**Cost.** 16 more bytes in a `Heartbeat`, 2 in an `Offer`, and 32 more in a relay's. A source that trails by more than the lease is no longer current, however few bytes that is, though each relay
is allowed the time between two offers: an independent check found that five hops used up a lease of 120 ms. `From.LIVE` can still be as old as the lease and those allowances. A ring of more than eight relays is broken only when its lease runs out, again and again.
