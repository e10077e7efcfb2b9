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
is allowed the time between two offers: an independent check found that five hops used up a lease of 120 ms. A ring of more than eight relays is broken only when its lease runs out, again and again.

## The rest of it: a lease is no proof

**How it showed.** A follower, relay or leader that had just been cut off stayed current until its lease ended, so `From.LIVE` and `messageCount` could still be four election timeouts in the past.

**Fix.** Raft's read index. The lease now only says which source is worth reading. Each source publishes a time by its own clock, and a position that covers all that was committed before
that time. A live start, through a feed or shared memory, waits until that time is later than its question. On the leader the time is that of the last heartbeat which a majority answered. Each hop
turns it into the time of its own last report or demand that had been answered by then (`CausalClock`), so no clock's rate matters. It rides on the messages that are sent anyway, so a crowd that starts costs the leader nothing.

**Test.** The four tests of `CurrentSourceTest` with a source that has just been cut off or deposed. The simulator holds every live reader of every run to it.

**Cost.** A live start and `messageCount` take about three heartbeats, and 40 ms for each relay. Heartbeats are at most 50 ms apart. 16 more bytes in a `Heartbeat`, and 2 in an `Offer`.

**A repair.** An independent check found that a follower whose reports were lost stayed current, but could confirm nothing, so live starts on its host failed. It now gets no lease, and a subscriber
asks elsewhere after half a second without a confirmation in shared memory (`liveStartDoesNotWaitForAFollowerWhoseReportsAreLost`).
