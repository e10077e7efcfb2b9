# A subscriber that was 10 s behind was not told

**Problem.** On separate machines, at 4 MB/s, an independent check stopped a subscriber for 10 s, twice. It missed nothing, but was not told that it had
fallen behind. After 70 s it was. "Behind" meant only that the next bytes had left the 256 MiB of memory. That is about a second at peak, a
minute at 4 MB/s, and days on a quiet stream, so a matching engine could act on stale orders with no signal.

**Why our tests had missed it.** They had the code's own definition. Each stalled a subscriber until more than the memory had been published, and
`chaos` demanded a notice only then. The simulator checked only that the two notices alternate. Its memory is 64 to 512 KiB, so its stalled readers were soon lapped.

## How old is the next message?

| option | why, or why not |
|---|---|
| The subscriber's wall clock less the message's timestamp | A host whose clock is an hour off is always behind, or never |
| The same, less the least such difference seen so far, as LEDBAT does | Nothing is known before the first message. Timestamps may also stand still or trail by 1 s after a fail-over, which is the whole limit |
| The newest timestamp less the next message's | It is 0 for one old message with nothing behind it, and an hour after a fail-over to a leader whose clock is ahead |
| Note the commit position now and then, and see how long it takes to get there | A stopped process notes nothing, so after 10 s it cannot tell an old message from one that has just come |
| **The source keeps when it committed what, by its monotonic clock** | It is awake while the reader is not. It costs 3 KB of the shared header, and 8 bytes in each `Supply` datagram, 0.6% at an MTU of 1,500 |

Only the last was built; the others were rejected by argument.

`CommitTimes` holds samples of the form "all before this position was committed by this time", in six rings from 17 ms to 17 s a slot, as a
round-robin database does. Every rounding makes a message look younger, never older, so an alarm is never false. A reader of shared memory has the
same monotonic clock as the writer, and looks there. Over UDP each datagram carries the time, and `RemoteClock` converts it by Cristian's algorithm,
from the offers that a reader asks for anyway. A relay records its upstream's times and not its own, so its readers see a thin link above it too.

## What it costs

Measured in a loop on one thread of a busy host, best of 30 rounds:

| step | time | how often |
|---|--:|---|
| read the clock | 24 ns | for each message, up to 256,000 a second: at most 0.6% of a core |
| check a message, reading the clock for one in 16 | 2.1 ns | for each message above that rate |
| search all samples | 290 ns | 8 times in a `behind_after` for a live reader; once a poll for one that is not live |
| record a sample | 25 ns | for each commit, each datagram received, and each batch on a relay |

Reading the clock for every message would take 5% of a core for each reader at peak. Reading it once a batch would leave a slow handler untold for
a whole batch. So the first message of each poll is always checked, and so is every message of a reader that is not fast. A fast one that stalls
within a poll may get 15 more messages first. Nothing is allocated. The effect on a whole cluster at peak was not measured.

## What the first design had left out

- *A datagram with one time can hold an old message and a new one.* A feed now ends a datagram where the sample ends, unless all of it is new.
- *Level with the source is not level.* A relay on a thin link has nothing more to give, and yet is seconds behind. Offers now say how far the stream is known to go.
- *A stopped reader's last offer is old.* It would read its socket's buffer, find itself at the end that it knew of, and be told that it had caught up. Now only an end that it asked for lately counts.
- *A replay became live once it passed the commit position that it first saw,* however far the stream had gone meanwhile. It would then have been told that it fell behind. Now it must be level too.
- *A `Subscription` has a queue of its own,* in which messages age after the subscriber has passed them. It checks each as it returns it.
- *After an accepted loss, the log has other bytes at the same offsets.* The samples are cleared when the history changes.

A test found one more: a subscriber that had found its place but had not been polled since reported no lag.

## How we know

`BehindByAgeTest` runs stopped, slow, hovering and starved subscribers in the simulated world, from a node and a relay, over shared memory and UDP,
with wall clocks an hour off. The simulator's `Timeliness` now compares every notice with the true commit times, at a `behind_after` of 200 ms.
With the notice taken out, it failed within 100 seeds (74 and 85). With the notice a quarter early, it failed at seeds 3 and 5. As built, 1,200 seeds
passed, with 977 notices. `chaos` pauses two subscribers for three times the limit, and demands the notice before the next message.
`bench` counts the same notices, so its `fell_behind` now includes readers that were a second late. Figures from before this change do not.

**Left.** The age counts from when the serving node learned of the commit, so a reader that is tied to a follower which itself trails is not told.
Nor is one that hears nothing at all, until something arrives.
