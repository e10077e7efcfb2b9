# An index for retries

**The problem.** An independent check paused both followers for 6 s at the peak. The gateways retried their unknown outcomes, as the guide advises, and
the cluster then took 3 to 10% of the load for good. With no fault at all, one old retry from each of 400 gateways read 29.7 GB, and 3,245 new messages timed out.

**The cause.** A look-up bisected over the checkpoints and then read its segment from the start, for one client. It read on after it had found the number. Nothing was shared: 400
gateways read the same segment 400 times. New messages waited behind that, timed out, and were retried in turn.

**The rule.** Recovery must cost less than the work that it makes up.

## What was built

| part | what it does |
|---|---|
| `NumberIndex` | For each stride, each client's last number in it; for each segment, the checkpoint's last numbers. A ring of half a segment, outside the heap. |
| `LookupWorker` | On every node, it indexes each stride soon after its commit. It runs all searches, and reads a stride once for all that wait for it. |
| `LoadedStrides` | The last 64 strides that were read, each with a hash table of all its messages. The consensus thread copies from them under a seqlock. |
| `Answer.LOOKING_UP` | Says "ask again" without ending the connection's attempt. |

The index is only a cache of committed bytes. So it has no file, no migration and no undo: a table that is absent is made again from the stride, whether that is on this disk, in the cold tier
or at a peer, and whichever release wrote it. It only says where to look. A hit is the frame itself, "too old" is read from the checkpoint again, and a contradiction empties the index.

## Options

| option | why not |
|---|---|
| An index file beside each segment | A stored format, with its own damage, expiry, upload and restore. Segments of released builds and of peers would still need the scan. |
| Exact positions, 8 bytes a message | A read is verified by the stride, so a position is worth no more than its stride. Per stride, 400 clients take 0.6% of the log's size; exact positions take 6%. |
| A fingerprint of each payload, so that nothing is read | The answer would rest on the index, not on the log. |
| Copying out each client's run, as before | It shares a read only among those who wait at that moment. A released client asks for one look-up a round trip, so its 400 twins would share nothing. |
| Pinning a stride until its asker returns | Dead or distant clients would hold all 64. Each search keeps a copy of its one message instead, so every read makes progress whatever replaces the stride. |
| Parking the retry in the leader, with answers out of order | The leader would hold payloads, and the client would match answers by number. With `LOOKING_UP` each request still has one answer, in order, and the leader keeps nothing that matters. |
| Indexing only when a retry asks | The first retry in a segment then waits for half of it: about 30 ms at 1 GB/s, of the 50 that are allowed. This is what a restarted node does. |
| Dropping `ClientRecord.recent`, so that this is the only index | It would raise the highest rate by 22%. But a twin compares nearly every message with one that is not yet committed, and a fail-over would wait for look-ups. That needs a table of the log's tail, which is what `recent` is. |

These were weighed by arithmetic, not built.

## The order of the reads

The first version read in the order of asking, on the guess that those who lag would hit what others had read, and catch up. On real processes at 800,000 messages a second, 3,274 searches took
about as many reads. Gateways that start 64 strides apart stay that far apart. `ResentJournalsTest` shows it: 200 gateways resend parts of 300 strides, and the disk reads 200 a second.

| order | strides read, with one key; with a key each and 10 ms away | done after | a harsher outage than the test's: normal after (5.8 s without retries) |
|---|---|---|---|
| as asked, keys in turn | 1,201; 1,200 | 38%; 72% in 6 s | 13.8 s |
| an elevator (C-SCAN), and one read in four by turn | 1,201; 1,200 | 58%; 59% in 6 s | |
| **oldest stride first, and one read in four by turn** | 706; 828 | 3.5 s; 4.2 s | 9.0 s |
| the same, one in eight or sixteen | 702; 632 | 3.5 s; 3.2 s | 9.3 s |
| oldest first, but reading ahead last | | | 9.6 s |
| newest first | | | over 15 s |

The elevator was the favourite, and lost. Probably it moves on while its passengers are a round trip away, and so leaves them behind. A smaller share for the turns gains little, and makes another key wait longer.

## Twins

`LOOKING_UP` is one more way in which a twin's message goes uncompared, so [the rules for that](twins-that-differ.md) apply unchanged. The model has it, and a neighbour on the same connection.
Without the leader's guard a diverged twin gets in (`pub-bare-look-up`); with `AGAIN` in its place the neighbour waits for the look-up (`pub-no-looking-up`). A probe goes as a repeat, or each would cost the connection a round trip.

## What each change gains

All in the simulator, in ms. "Normal" is when the last message was slow, counted from the outage's end (`RetriesAfterOutageTest`); 12,000 is the end of the run.

| | no retries | before | the nodes' index alone | with the client's half |
|---|--:|--:|--:|--:|
| followers paused 6 s | 2,094 to 2,573 | 12,000 | 3,277 | 2,081 |
| the same, with fast disks | 98 to 303 | 340 | 163 | 268 |
| half the gateways cut off 6 s | 1,178 to 1,197 | 11,243 | 1,515 | 1,199 |
| disks stalled 8 s | 2,768 to 2,823 | 12,000 | 3,638 | 2,831 |
| one old retry from each of 400 gateways: longest wait | | 15 answered in 1,000; 283 MB read | 3; 2 MB read | 3 |
| 400 twins 80 ms away, after cuts of 3, 8 and 12 s | | over 3,000 | 977, 2,059, 2,102 | 434, 1,108, 978 |

The client's half is two things. It takes `LOOKING_UP`. And it remembers the late answer to a message that had timed out, so that the retry of that message never leaves the client.

**The nodes' half alone is not enough under overload.** On real processes at 800,000 messages a second, on a host with three times as many runnable threads as cores, the leader read 160 to 280 strides a second.
With the earlier client, messages were still timing out 20 s after the outage, in either order of reads. A gateway with a twentieth of the stream needs a read for every 380 retries, and its new messages time out behind those.
With the client's half it recovered. At 500,000 a second on that host, 675,748 retries took no look-up, and the longest wait after the outage was 3.2 s, against 3.4 without retries. The peak itself has not been run.

**Cost.** Indexing takes 205 µs a stride with 400 clients, which is 5% of a core on each node at the peak, and none of it on a message's path. Hashing a stride that was read takes 160 µs, and a hit 30 ns on the consensus thread.

## At the peak

Both followers were paused for 6 s at 2M messages a second, on disk, on a 32-core machine that ran nothing else. The builds alternated. The first round's host was contended. No record broke a promise.

| three runs each | f74c9c26, with retries | now, with retries | now, without |
|---|---|---|---|
| unknown outcomes from 20 s after the outage, millions | 5.6, 5.3, 3.1 | 0, 0, 0 | 0, 0, 0 |
| messages that gateways gave up on by then, millions | 6.5, 6.3, 6.5 | 0, 0, 0.9 | 0.6, 0.9, 0.7 |
| millions acknowledged a second, in the last 8 s | 0.11, 0.27, 0.27 | 2.15, 1.86, 1.11 | 1.19, 1.11, 1.10 |

So retries no longer make it worse. But no run was normal 24 s after the outage: 8 to 16 s after it, the rate fell to about 1.1M a second, with or without retries. That was not traced.
The machine's disk, which slows after many fresh writes, is one suspect, and the cost of encryption another. f74c9c26 was not run without retries.

One old retry from each of 400 gateways caused no timeout in two runs. The longest wait of a new message was 84 ms in both, against an aim of 50.

## Wrong guesses

- [hang-881](bugs/hang-881-a-look-up-for-each-twin.md) was thought to need a new answer and a new client. It went with the first version, and the old client: the lost answers of 400 twins lie in the same few strides.
- Slow peers were first given the 2 s that peers who lack a message get, after their own 3. That made 5, and the retry timed out instead of being called missing.
- A fetch from the peers of a stride that expired meanwhile took its 8 s, and other retries were called missing for it. It now ends with the expiry.
- The test of turns among keys had all its retries in three strides. One read now answered them all, and it no longer showed anything. Each retry now has a stride of its own.

## The indexer's pause

It slept for 50 ms, which is a small part of a lap of the default term buffers, but many laps of small ones. A stride that it misses must be read by the first search that passes it, one after another.
`GreedyKeyTest` showed that once credit let its gateway publish faster: a retry needed five reads in a row, where it had needed two by luck. We first suspected the keys' turns, but a trace showed that the retry got each turn at once.
The pause is now a quarter of the last lap, between 1 and 50 ms, and that retry needs three reads. The start of a burst after a silence can still be missed.
