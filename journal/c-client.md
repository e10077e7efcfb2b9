# The C client: two rings, and the rules of a restart

## The problem

Most gateways and half of all subscribers are C++. A new user who built a venue had only SoupBinTCP for them: a gateway needed two connections,
could give no topic, and received 20,576 empty packets for 400 useful ones. A second implementation of the protocol would drift from the first, as
elections, resending, replay and the cipher take 17,000 lines of the Java client. So the library holds two rings and no protocol, and the host's relay runs the Java client for it.

The aims: 2M messages a second each way for one client, and at most 10 µs over the Java client at p50.

## The region

Each gateway or subscriber has one *region*: a sealed memfd, which the library makes and passes over the relay's Unix socket. That is the inbox which
nodes already use for publishers' pipes, so its defences came free: the file cannot be cut short or have holes punched in it, and has no name that a third process could open.

| part | gateway | subscriber |
|---|---|---|
| a page of counters, each side's on its own cache lines | | |
| the small ring, 1 MiB | first the *hello*; then outcomes | the hello |
| the large ring, 4 MiB | messages to publish | messages, events and notices |

- A record never wraps. Each ring has an overhang as long as the longest record, so there is no padding record, and a payload is one pointer.
- The hello has the key's text, and where to start or whom to resume. The relay copies it before it looks at it.
- The relay reads each length once, checks it, and masks every position. It keeps its own cursors. Nothing else that it reads from a region is more than a hint about that client.
- Each session has its own thread, `Connection` or `Subscriber`, and key. Whatever it throws ends that session alone.

## The rules of a restart

1. **The library has all the state; the relay has none.** A gateway's is its holder and its unanswered messages. A subscriber's is its bookmark.
2. **A region is used once.** To resume, the library marks the old one as moved, and offers a new one. A frozen relay that wakes can write only to memory that nobody reads.
3. **A relay that is merely slow is waited for.** Its *pulse*, a reading of the boot clock, tells the program that it is interrupted. The library moves only if the relay has
   dropped the session, or the socket is another file. A resume puts an `opened` event in the stream, on which an engine cancels orders, so a false one is not harmless.
4. **A resume never opens anew.** The relay asks who holds the ID. If that is the saved holder, or a resumption of it that a dying relay could not report, it resumes by compare-and-set.
   Otherwise it lets the leader say why not. A twin rejoins by compare-and-set too, and only while twins hold the ID. An opening that a relay had begun when it died fails, and is not repeated.
5. **The relay reports only final outcomes.** The Java client keeps a message that it calls *unknown*, and that copy would die with the relay. So the relay answers nothing, and goes back to that
   record (go-back-N). The library keeps each message until it has a final outcome, and calls it unknown by its own clock. A restart is then the same path: start at the first unanswered record.
6. **Presence follows the program.** The relay polls a gateway's connection only for 100 ms after the program last polled. After twice `gateway_timeout` it drops the session without a word to the cluster.
   That is all that it does about a dead program. One that was only paused resumes at its next poll.
7. **The library judges staleness.** Each entry carries the boot time of its commit, so time in the ring counts.

## Each client is held to its own key

A publisher's key is checked by the leader, and a limited reader's by its source. But a Java subscriber whose key *says* that it may read everything maps the relay's memory, and nobody checks that key:
the folder's permissions are its guard. Run for a C program, that would let a made-up key file read the stream. So such a session reads only while a node has answered that key's status inquiry in the last 15 s,
and it asks the relay's list of revocations before it copies any message beyond the last position that it asked about.

A first plan was to prove the key by opening a second subscriber over UDP. Kept open, it would make the relay index the stream for a filter; opened again every few seconds, it would
allocate a ring each time. An inquiry costs three datagrams.

## What was weighed, and not built

| choice | why not |
|---|---|
| The library maps the relay's term buffers itself, and saves a copy. | It would need the batch format, the checksums and the rules of lapping, and could not serve a limited key or a replay. |
| Callbacks, as in Aeron. | A C++ exception would cross C frames, and a handler could close its own handle. A poll that returns one thing has neither case. |
| The relay learns of a program's death from its socket or pid. | The inbox hangs up at once, and pids differ among namespaces. A lease also covers a frozen program, for which nothing else would. |
| One connection for all of a program's gateways. | It would be cheaper for hundreds, but the aim is isolation, and a host has few. A relay therefore holds only 100 sessions by default. |
| The Java client's own timeout. | Each message that times out is copied to the heap, up to 8 MiB for a gateway, so an outage could end the relay. The connection's timeout is a day instead. The price is that `UplinkLimit`, which goes by that timeout, never acts. |

The public client lacked little: a resume, the holder and a silent close in the polling API, a key from text, and an entry's bookmark and age without an allocation. That is 70 lines in `core`.
`Subscriber.lagNs` would not do for the age: in a handler it speaks of the *next* entry, and is 0 for the last.

## Measurements

`bench/yardsticks/c-client/run`: three nodes and a relay on tmpfs, `spin` at 1 ms, one lane, messages of 120 bytes. One thread publishes at a steady rate, reads its messages back from that relay, and checks each. Times run from
when a message was due. All of it shared 16 cores of an AMD EPYC, of which 1.5 were idle, while builds loaded the other 16. So the tails say nothing, and are left out. Java and C ran in turn, and each cell has every run's p50, in µs.

| rate | Java, acknowledged | C, acknowledged | Java, delivered | C, delivered |
|--:|---|---|---|---|
| 10k | 29 | 31 | 57 | 60 |
| 100k | 39, 36, 42, 42 | 39, 36, 39, 44 | 65, 63, 70, 71 | 67, 63, 67, 77 |
| 2M | 61, 68, 63, 66 | 58, 78, 76, 83 | 108, 127, 108, 124 | 106, 158, 300, 324 |
| 2M, C alone, five minutes later | | 59, 75, 59, 51, 59 | | 100, 136, 104, 89, 96 |

- **Up to 100k a second, C adds at most 2 µs to an acknowledgment and 6 to a delivery.** The floor is a cache line's trip between cores for each ring, which we put at 0.3 µs in all and did not measure.
- **At 2M the aim of 10 µs was met in one pair of four.** C's own runs differ by more than that. In the five later ones, the relay's two threads slept under 60 times a second, and waited for a core for up to 6% of the time.
  The likely cause is the crowded host, but that was not shown.
  Six later pairs had a quiet host of 32 cores. C's median less Java's was +2.5, -1.4, -3.4, +7.9, +12 and +8.9 µs for acknowledgments, and +2.9, -6.6, -5.3, +18, +14 and +13 for deliveries.
  **So the means, +4 and +6, meet the aim, and three pairs do not.** Java's own median moved from 58 to 70 µs between runs, and C's from 66 to 73.
- **Unlimited, one C thread publishes and reads 4.1, 5.2, 5.2, 5.2 and 5.4M a second each way;** Java's one run reached 5.4M. The C thread then spends 61% of its time reading the clock, three times for each message, and 17% copying.
  A coarse clock would win that back, but the aim is met twice over, and staleness is judged by this clock.
- A key that may read only its own messages, whose session reads over UDP, held 2M with a delivery's p50 of 185 µs. Messages of 64 KiB at 5,000 a second took 587 µs against Java's 552, without spinning.
- **Without spinning,** which is the default below 16 cores, the relay naps while the Java program spins: 360 µs against 307 at 10k, and 835 against 395 at 2M, once each.
- The relay's two threads allocated 38 KiB in 4 s at 1M a second, which is one inquiry.
- 100 idle sessions took 1.1 cores of the relay, as each reader of shared memory naps for a millisecond at a time, and 900 MiB with the programs' regions. 600 sessions in turn left no descriptor or thread behind.

One program at 100k a second went through 16 faults in 100 s: the relay was killed, stopped, frozen, killed again during the resume, or replaced while frozen and then woken, and the leader was killed three times.
All 10,000,000 messages were acknowledged and delivered once, in order.

## What is left

- A gateway's resume is an `opened` event, as in Java, so a relay's restart cancels the orders of an engine that follows the manual. The stream would need a kind of event for a resumption.
- A gateway whose message timed out, and is then refused by a full cluster, must send it again itself. Java's client would.
- Twins that wait on a full cluster can each keep about 9 MiB on the relay's heap, where 4 are counted. Some 45 at once could end the relay, which loses nothing.
- No test takes a C program through an accepted loss, a rollback or a change of the nodes' key. `ResumptionTest` has the rules for the first two.
