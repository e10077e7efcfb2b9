# Filters are sets, and windows count bytes sent

**Problem.** An independent review measured [filtered reading](filtered-reading.md) with scattered symbols, and found three faults.

- The scan compared only a filter's least and greatest topic, so every reader walked every frame.
- The 15th range was stretched over all the rest. A reader of 50 symbols wanted 10% of the stream, and was sent 81%.
- The window was 1 MiB of positions. At the peak that is 3.6 ms, even for one rare symbol.

Reading the code showed a fourth: each reader zeroed and then scanned its ring for the whole stream, and sent a status for each 64 KiB of positions, 4,400 a second.

## Finding a message's readers

| option | verdict |
|---|---|
| Push: walk a batch, and append each message to its readers' datagrams | It serves only readers that are level. Repairs, replays and readers with a full window need a second path. Not built. |
| Lists from topic to frames in each stride, which a reader merges | No state for each reader, but a reader of 1,000 topics would make 1,000 look-ups for a batch of 50 messages. Not built. |
| **Walk each stride once, and set a bit for each reader that the table names** | Chosen. Live readers, repairs and replays read the same bitmaps. When a reader joins, a stride is marked again at its next use, so there is one path. |

`FilterTable` lists each topic, up to 20,000 for a filter. A wider filter is asked about each message. Blocks aligned to powers of two would index any range, but one reader of "5 and above" would then cost every message 60 look-ups,
and 10,000 wide ranges would take a million entries.

The cache of indexed strides held 8, which is 28 ms at the peak. Readers that drift further apart would each index the stream alone, so it now holds up to 64. That was [not enough](#a-crowd-that-is-behind).

## The window

| option | verdict |
|---|---|
| A byte stream for each reader, as in TCP | All of `SendWindow` would apply as it is. But the feed would keep each reader's unacknowledged bytes, and version 8 would need the old path beside it. Not built. |
| **The same datagrams, and a ledger at the feed that maps positions to bytes sent** | Chosen. It costs 16 bytes for each datagram on its way, and both releases speak it. |

A datagram may be cut anywhere, so the ledger can interpolate inside one, and a repair of half a datagram is still right. For a reader of the whole stream the ledger is empty, and maps each position to itself.
The search for a path's size now works for filtered readers too, which replaced their minute of smallest datagrams.

The reader keeps only the runs, and lays out one batch at a time. Two sources of different releases may send different images of a batch, so a new flow starts at a batch's boundary.

In the simulator, at 290 MB/s and 80 ms away (`FarFilteredReaderTest`), with frames of 1,448 bytes:

| topics of 5,000 | lost | oldest message on arrival | bytes on the wire for each wanted |
|--:|--:|--:|--:|
| 50 | 0 | 41 ms | 1.12 |
| 1,000 | 0 | 41 ms | 1.04 |
| 500 | 1% | 130 ms | 1.08 |

**What that broke.** A paused reader's socket now holds seconds of the stream, in few bytes. It read 32 datagrams a poll, and took itself for level while it was 40 MB behind, so a service's copy
offered outputs that the stream already had. A filtered reader now empties its socket at each poll. That alone made it worse, 17 duplicates against 1, as the copy polls its inputs first. So its gate also goes by how far its inputs have got.

## What a delivery costs

`bench/yardsticks/feed/run` has one thread write, feed and read by turns, over real sockets, with 5,000 topics. Cells are nanoseconds of processor time for a delivery, in the feed and in the reader.
The first table is from a busy EPYC with AVX-512, for 125 readers of 10 topics. Each row was run side by side with the one above, twice, and runs differ by a tenth.

| step | feed | reader | |
|---|--:|--:|---|
| before | 2,565; 2,610 | 2,629; 2,646 | |
| the table, the ledger, and no zeroed image | 457; 499 | 658; 694 | |
| one kind of buffer at the reader, and headers read in place | 497; 498 | 555; 568 | This build also touched the next 32 frames ahead of the copy. That gained nothing, here or on the quiet machine (387 against 369), and is gone. |
| the reader keeps datagrams as they came, and copies a run once | | no measurable change | Kept, as it has no buffer to compact. |
| an index on one huge page; the heap on huge pages | no change | no change | We had blamed TLB misses. |

On a quiet EPYC without AVX-512, with six such runs at once:

| readers | bytes a delivery | feed | reader | feed, for a full datagram |
|---|--:|--:|--:|--:|
| 16 of everything | 145 | 78 | 106 | 753 |
| 16 of 1,000 topics | 155 | 177 | 202 | 1,607 |
| 125 of 10 topics | 190 | 369 | 440 | 2,718 |
| the same, 400,000 messages behind | 190 | 396 | 419 | 2,921 |

**The roofline of a full datagram** is its encryption and its way through the kernel. In a profile of the whole stream on the busy machine those were about 430 and 190 ns of 880, so that feed is within 1.4 times of it.
The rest is two copies and flat. We changed nothing there: a relay's thread still sends 8.0M to 8.2M deliveries a second, which is just 16 subscribers at 500k, a quarter of a second late. Only a quicker cipher or larger datagrams would gain much.

**A reader of 10 topics costs 3.6 times as much for each datagram.** Its profile is flat too: the kernel 31%, as each turn of 25 KB meets a cold socket and draws a status; gathering scattered frames 28%; the index 10%; the cipher about 12%.
Each feed thread indexes the whole stream for itself, which at the peak takes 0.15 to 0.3 of a core.

## A crowd that is behind

The first real crowds did far worse than those costs predict, and stayed behind. There were three causes.

1. **Readers that had drifted apart each indexed every stride,** at 0.5 to 1 ms for a turn of 170 messages. With 2,000 sockets at 100k a second, the nodes' feeds delivered 0.27M a second, and 9 readers finished.
   In the yardstick, we spread the readers over 165 strides by polling them late:

   | the feed's ns for a delivery | 25 readers | 100 readers | |
   |---|--:|--:|---|
   | least recently used | 1,720 | 3,468 | |
   | an index is kept for two rounds, and whoever finds no room waits; with the larger window of point 3 | 1,114 | 2,555 | All 2,000 then finished. But it did nothing below 64 readers, and readers that move equally fast never meet. |
   | **a late reader waits for one that is indexing up to 256 strides behind it;** 4 strides are kept for each reader | 972 | 899 | Chosen. The hindmost takes the others along. One that misses a round is not waited for, so a slow reader holds nobody back. |

   A join also had every index marked again. Now that happens only when the newcomer uses it.
2. **The relay starved at its node.** Readers that had started on a node gave the relay one turn in each of their rounds, 0.5 MB of the stream's 15 MB a second. So it never became current, and they never moved to it.
   A few relays among many readers now have turns of their own in each cycle.
3. **A crowd's window is shared equally,** but the busiest reader of 10 topics needs ten times what the quietest does. Filtered readers get four shares. With 300 readers in overload that gave 6.4M deliveries a second against 3 to 4M, in one run each.

A relay now moves filtered readers between its threads too. Its gain was not measured by itself.

## Real crowds

`kestrel bench --via udp --topics 5000 --topics-each 10 --relays 2 --relay-threads 4 --subscriber-sources leaves`, on the quiet 32-core machine, with the nodes on tmpfs, one lane, and one publisher on shared memory.
The runs at the peak stepped up to it after 8 s at 500k. Each is one run, and all came **before** the last row of the table above.

| build | sockets | rate | deliveries a second | fell behind | delivery p50; p99 |
|---|--:|--:|--:|--:|---|
| before | 50 | 2M | 2.2M | 30 | 0.8 s; 2.0 s |
| before | 100 | 2M | 1.4M | all | 9.6 s; 19 s |
| after | 200 | 2M | 6.0M | all | 1.7 s; 7.7 s |
| after | 400 | 2M | 8.3M | all | 6.3 s; 20 s |
| after | 2,000 | 100k | 4.9M | none | 4.6 ms; 17 ms |
| after | 2,000 | 250k | 11.5M | 304 | 0.6 s; 2.0 s |

In the last two runs all 2,000 sockets lost a packet. The publishers' p99 was 3.2 and 4.3 ms in the second before, and 1.7 and 1.5 ms in the second after. At 100k the slowest delivery then took 57 ms.

The final build was run only on 16 cores of a busy machine, which also held the nodes and the load, behind one relay, for 7 s at 2M after a warm-up. Threads there waited for a core about as long as they ran.

| sockets | relay's threads | deliveries a second | fell behind | delivery p50; p99 | readers' cores |
|--:|--:|--:|--:|---|--:|
| 40 | 2 | 1.6M | none | 2.4 ms; 24 ms | 2.3 |
| 60 | 3 | 3.1M | none | 5.5 ms; 50 ms | 2.6 |
| 80 | 3 | 3.6M | 29 | 0.3 s; 1.8 s | 3.1 |
| 100 | 4 | 4.2M | 25 | 0.5 s; 1.2 s | 3.2 |
| 100, with `mtu = 9000` | 4 | 4.8M | none | 0.4 s; 0.8 s | 2.8 |

In the last two the cluster itself was short of cores, and acknowledged half a second late or more at the p99. So **60 is the most that has been shown to keep up.** A whole machine should carry more, and was not tried again.

**The aim of 500 at the peak is missed.** Those want 24M deliveries a second. At the yardstick's 800 ns that is 19 cores, and the eight busy relay threads took 700 ns where it takes 370. Beside a cluster and its load, that is more than 32 cores.
What stands in the way is cache misses at both ends, in proportion to deliveries. Still to try: one index for all of a relay's threads; a compact form that a cursor can read in place, which would also save a quarter of the bytes; and jumbo frames on a quiet machine.
Subscribers of one host should form a group, or read shared memory.
