# Groups: many subscribers on one reader

**Problem.** Each subscriber copied and verified the stream for itself, at 22 to 35 ns a message with its hash. So 2,000 at the peak needed 167 cores, and a filter made that worse.
An independent prototype shared one verified block among a thread's subscribers. It set the aims: about 4 ns a delivery for blocks with a CRC32C, where the checksum is the limit, and 0.0006 cores for a member with ten topics.
It checked no staleness, and had no answer to a member that is slow, late or blocked.

All figures are from a shared AMD EPYC whose other half had a load of 30 to 160. Trust the costs to about a fifth, and no tail.

## One rule for late, slow and blocked members

| design | verdict |
|---|---|
| Split `Subscriber` into a reader and cursors, with one live reader, one sweep and a queue for the next sweep | Not built. Every kind of start, bookmark, loss and expiry would need a second implementation for members, and a member behind a sweep of 30 days would wait for hours. |
| **A group's readers are ordinary subscribers, and members move between them** | Built. A member may be on any reader that is not ahead of it, and is admitted as that passes. Searches, checks and errors are the lone subscriber's own. |

A late start, a shared replay, rejoining, setting aside and taking over are then all the same move. The lone subscriber's loop gained one null check for each run of batches.

Two replays merge when they meet. A new late member also waits for an earlier replay, but only in its first 2 s. Without that limit, steady arrivals at the start would send the others back for ever.

Members are called message by message, not one after another for a whole block. A block of 113 messages has under three for a typical filtered member, so turns would save little, and would need a list for each.

## What a delivery costs

From `bench/yardsticks/delivery/Group.java`, with 120 bytes and 32 messages to a batch, in five runs of three builds. Staleness is checked before every call.

| members | ns a delivery | cores for a member at the peak | the prototype |
|---|--:|--:|--:|
| 84, a CRC32C of each block | 3.4 to 4.1 | 0.007 to 0.008 | 3.9 to 5.6 ns |
| 1,000 of ten topics, empty handler | 10.7 to 14.2 | 0.00053 to 0.00067 | 0.0006 cores, with a hash |
| 100 of every message, empty handler | 4.6 to 7.4 | 0.009 to 0.015 | 4.8 to 9.7 ns, with a hash |

Blocks are at the checksum's limit. The other two rows lack the prototype's hash, so they are somewhat short of it. A filtered delivery touches the member and its handler, which no longer fit the nearest cache.
Keeping members' marks in arrays might save 2 ns, and was not tried. A group of one costs 33 ns a message, twice a lone subscriber, so `Subscriber` is the group's reader and not a group of one.

**Decoding a header ahead** made a group's deliveries a fifth cheaper, but did it for the lone subscriber too. Medians of 16 alternating runs of `Delivery.java`:

| a lone subscriber | ns | in the best hundredth |
|---|--:|--:|
| before groups | 16.1; 16.4 | 11.1; 10.9 |
| all six fields decoded | 18.6 | 12.9 |
| three of them | 17.4 | 12.5 |
| none | 16.4 | 10.9 |
| **decoded only in a group** | 16.8 | 10.9 |

## Taking over from a handler that blocks

The blocked thread is deep in `poll`, and its handler holds a view of the reader's buffer. A spare thread that went on with that reader would tear the view. So the blocked member keeps the thread and the reader, and the *others* move.
To the group that is the same as a handler which closes its neighbours, and it had to allow that anyway. An atomic instruction for each call would cost about as much as the delivery, so `Turns` uses the asymmetric fence of `BiasedCloseGuard`.

Moved members at first searched for their positions, as a resume does. That needs a node, and so could stall them beside a relay that had their messages. They now start at their stride, which always begins with a batch.

## Finding the slow member

A clock for each call costs 29 ns. The kernel's tick is read anyway, so it serves as a sampling profiler: a member is blamed when the tick changes during its call. Two rules for when to act were wrong:

- **"The reader lags by an eighth of `behind_after`."** With `dev`'s small segments at 1M a second it was lapped after 86 ms, before the 125. It now also acts at half a segment.
- **"A replay's lag in bytes grows."** That is learned only between batches, so most ticks saw it fall, and 509 neighbours crawled for 2 s. A replay is now judged by the bytes that it reads for each tick spent in handlers.

## Under faults

One group beside three nodes on tmpfs, all on 16 cores, at 2M messages a second. It had 500 filtered members, 8 of blocks and 3 of every message. Each member checked its order, and none saw a fault. There were two runs.

| event | the neighbours' worst wait, ms | were they told? | the disturbed are level after |
|---|--:|---|--:|
| none | 5; 12 | no | |
| a handler blocks for 2 s | 260; 209 | no | 1.6; 1.3 s |
| the same once more | 146 | no | |
| a handler takes 20 µs a message for 2 s | 138; 126 | no | 0.5; 0.5 s |
| 50 members join, 300 to 800 MB behind | 257; 217 | no | 4.9; 4.4 s |
| the same once more | 78 | no | 3.0 s |

125 ms of the first three is the patience itself. The first time costs more, as the JIT then spends 0.5 to 1.5 s on new paths. The 78 ms is unexplained; new readers are made on the group's thread.

Our first runs had the neighbours told every time, which we put down to the JIT and a noisy host. The cause was `dev`'s segments of 4 MiB, which hold 55 ms of the peak.

## Other faults that tests found

- The simulator, seed 27: a live member had moved to a reader that then fell behind before reaching it, and was told though its message was 67 ms old. Such members now leave instead.
- A member that had blocked for 18 s came back at once, as its reader had not yet noticed that it was late. `SoupBinTcpIT` found it.
- Two live readers merged only when the newer was ahead, which a reader of a later source seldom is. Twice a second the older may now move.

## SoupBinTCP

| design | verdict |
|---|---|
| A group for each user's key | Nothing changes for security, but firms have different keys, so nothing would be shared. |
| Everything under the relay's key | No node would check the user's key at the login, and replays would not count against it. |
| **The user's key until the session is level, and then the relay's group** | Built. |

The relay must then apply the key's limit and revocation. It sends a packet only once it has itself seen the stream that far, and the key is still good. A key from another root stays on its own subscription, since the relay learns of its retirement only while it reads.
A session that has 512 KiB waiting steps aside before it blocks, or any client could stall the rest for 125 ms at will. The price is that `kestrel readers` does not name a live session's user.

With 30 sessions at 200,000 messages a second, in one run each unless two are given:

| design | the relay's cores | packets a second for each |
|---|--:|--:|
| a subscription each | 5.2; 5.2 | 184,000; 179,000, and behind |
| a member that joins live, once its own subscription is near the end | 5.6 | 181,000: none got near enough to leave the dearer path |
| one that joins at the session's number, and wakes its thread for each block | 3.2 | 156,000, and behind |
| **and wakes it only when the group is level, or 128 KiB wait** | 3.1 | 196,000, with no notice |

We did not profile what is left. Each session still has a thread and makes its own packets.

The first version passed all 40 tests of SoupBinTCP without once using the group, because the founders' key has the ID 0 and so no label. A test now waits until no session has a subscription of its own.

## Size

Groups add about 1,500 lines to `core`, against a budget of 450. They replace nothing there, since the lone subscriber stays.

## A member that moves in an outage

An independent check stopped a majority, and had one handler block in `onSourceLost`. Its neighbours moved to a new reader, which had not yet waited for a source, so they were told that it was back. Eight slow members were told of the outage 1.1 s apart, the last after 10.3 s.
A member now takes its wait with it, and the new reader counts no progress before that member's position. The last is told after 3.2 s.

## Members at many expired places

The simulator (seed 9200018) left three members waiting for 5 s. Seven had waited on one replay, six of them at places that then expired. The replay needed a second to be sure, and ended only the member that it had reached.
The others got new readers, which at once gathered behind the next expired place. So one member was told each second, and one whose place had not expired waited for them all.
Now nobody waits for a replay that has yet to read anything, and an expiry ends all who wait in that segment. `GroupAfterLossTest` has 40 such members, who took over 30 s before.

## What a crowd of joiners costs its neighbours

One group of 300 at the peak, with 50 that joined 1 to 2.8 s back, four times in a run. A second thread sampled the stack whenever a poll had lasted 5 ms.
**Our first guess was `munmap`,** which takes 15 ms for 256 MiB of small pages. But the rings have huge pages. The time went to starting 16 readers in one poll, each of which touches a ring of 1 MiB, and to polling all searches as urgently as the live reader.

| the live members' worst wait, ms | the first time | later |
|---|--:|--:|
| before | 347 | 25; 20; 30 |
| one search begins in a poll, and searches get only spare time | 32 | 18; 13; 11 |

With no joiners that wait was 2 to 12 ms. What is left the first time is loading classes.

## A cheaper delivery

At full size a topic's delivery took 27 ns, against the prototype's 5. One thread with 310 or 410 members of ten topics and a handler that hashes, on a loaded EPYC of family 26. Cells are ns for a message of the stream, in the best half-percent of the rounds.
Runs differed by a tenth, so only figures in one row compare.

| change | before | after | kept |
|---|--:|--:|---|
| A topic below 65,536 indexes an array, and its list is not copied | 126 to 134 | 117 to 124 | yes |
| A member's hot fields in a superclass, so in two cache lines and not three | 144 to 161 | 131 to 151 | no: the next gains more. It was not committed. |
| Handlers and bookmarks in arrays by slot; a closed member raises a flag, and is not asked | 142 to 152 | 132 to 134 | yes |
| One loop for a message's members, with the handler inlined | 128 to 141 | 123 to 132 | yes |
| A group of blocks alone is not called for each message (one member) | 18 | 16 | yes |

All of them together, on a quiet EPYC of family 25, took a message with 410 members from 289 to 209 ns with four such threads, and from 416 to 336 with 28. That is about 29 and 21 ns a delivery, or 42 and 34.

**What is left.** We read the compiled code before the last of those changes. A delivery was about 225 instructions, of which 140 were the benchmark's handler, and a message cost 30 ns before its first delivery.
The 32 "cores" of our hosts behave as 16 with two threads each, so a full host runs those instructions 1.65 times slower. That leaves 35 to 40 ns at full size on an EPYC of family 25. The prototype's 5 ns are out of reach for a call that checks staleness, keeps a bookmark and can be taken over.

**The checksum of blocks is at its limit.** Alone, a thread sums 55 GB/s from blocks of 16 KiB, 46 from 4 or 32 KiB, and 50 from 128 KiB; alignment changes nothing. With 16 busy threads every size gives 36 to 38, and the slowest thread 26.
So the 5 ns against 2.7 is two threads sharing one multiplier, and not the caches. Without AVX-512 the JDK gives 24 GB/s however busy the host is.

**We found no sign that a replay is dearer than live reading.** In a profile of groups that rode a sweep after a freeze of 2 s, no code of the sweep's own reached half a percent. They read at 1.3 times the stream's rate, having been about 70% busy. So a group that never returns has no time to spare.

**A lone subscriber is still not a group of one.** That took 32 ns for each message of the stream, twice a lone subscriber's. The two share the reader, the cursor and the index, and `GroupReader` holds only what members need. So there was little to delete:
giving the place one owner, in place of callbacks among three classes, saved 80 lines.
