# Subscribers with sockets of their own

**Problem.** The aim is 500 subscribers over UDP, each with 10 topics of 5,000, at 2M messages a second. That is 24M deliveries a second. [Sixty kept up](filters-are-sets.md#real-crowds), and in a crowd of 40 a delivery cost its relay 2.5 µs.

**The limit.** A delivery is 189 bytes, which are encrypted, cross the kernel and are decrypted. On a loaded host that is about 300 ns in all, or 7 cores for 500.

## Why a small crowd cost so much

A feed gathered a reader's bytes for 20 µs times the readers of *its thread*. With five on each of eight threads, a turn had five messages. We estimate a turn's fixed cost at 20 µs in the feed and 28 in the reader, from the shares of the kernel, statuses and sleeps in profiles.
Each thread also indexes the whole stream for itself.

## What each change gains

`bench/yardsticks/feed/run`, on a loaded EPYC with AVX-512. Cells are ns a delivery, before and after. Each pair ran side by side, and like runs differ by a fifth.

| change | readers | feed | reader | kept |
|---|--:|---|---|---|
| jumbo frames; one run | 125 | 450 to 351 | 558 to 446 | yes |
| The index has each frame's end, and a whole piece is copied in one step. | 60 | 430 to 383; 479 to 399 | | yes |
| "Try touching a turn's frames before copying them" | 60 | 383 to 440; 399 to 461 | | no |
| A turn covers three strides, and not one. | 40 | 344 to 301; 448 to 372 | 350 to 304; 461 to 355 | yes |
| The reader decodes each run once. | 40 | | 304 to 292; 355 to 335 | yes |
| "Try listing a turn's next frames, and touching them before copying" | 26 | 447 to 325; 297 to 402 | | no; real crowds showed no gain either |

The yardstick cannot show the rest, and they were not measured by themselves.

- **The pace follows the load.** While sending takes over a third of a feed's time, it gathers half as long again at each tenth of a second, up to 16 ms. Below a fifth, it gathers less. In `FeedPathTest` that more than halves the turns. The price is latency, and only under load.
- A filtered reader answers a relay only when it has news of 64 KiB, or after two rounds. It had counted as trailing between any two turns, and its statuses took 13% of its time. With the longer turns, they take 7.5%.
- A batch's readers are marked while it is in the nearest cache.

**A change that first made things worse.** With turns of three strides, a crowd of 80 fell behind in two runs of two, and held without them. We think that the readers of busy topics, held to 62 KB a turn, dropped behind the others, and that each pack then needed indexes of its own.
Filtered readers now have turns of 248 KB, and the crowd held in the next five runs. The host was noisy, so that is not proof.

**The malformed datagram for each subscriber** was its farewell, or a question, to a node that it had greeted at its start, and that had forgotten it 10 s later. A reader now sends nothing in a session that it has left unused for so long.

## Real crowds

`kestrel bench --via udp --topics 5000 --topics-each 10 --subscriber-sources leaves --relays 2`, for 5 s after a warm-up. The nodes were on tmpfs, with one publisher on shared memory. The host had 32 threads of an EPYC without AVX-512.

| build | sockets | relays' threads | rate | fell behind, in each run | deliveries a second | cores: feeds; readers |
|---|--:|--:|--:|---|--:|---|
| before | 250 | 8 | 2M | 275; 251; 191 | 6.0M to 8.3M | 5.5 to 6.6; 7.1 to 7.6 |
| before the turns of three strides | 250 | 8 | 2M | 2; 142; 0 | 9.1M to 12.3M | 6.6 to 7.3; 6.9 to 8.3 |
| the same | 500 | 12 | **only 1.0M** was sequenced | 0; 6; 1 | 14.9M to 16.2M | 8.9 to 9.5; 9.0 to 10.0 |
| final | 300 | 12 | **only 1.6M** | 6 | 12.2M | 8.0; 6.5 |
| final; all lose a packet | 2,000 | 12 | 300k | 1; 0 | 14.6M to 14.8M | 8.1 to 8.4; 10.7 to 11.1 |

The counts are of notices, and include the benchmark's own readers of the whole stream. Two more runs of 300, and one of 2,000, ended with most readers behind while the machine's own host withheld about a third of its cores' time.
Among the 2,000, the publishers' p99 was 4.8 and 10.9 ms before the loss, and 5.1 and 9.2 after. Deliveries had a p50 of 29 ms and a p99 of 0.5 to 0.8 s, so 300k is at the edge.

## What stands in the way of 500

**The aim is missed.** A delivery costs about 500 ns in the feed and as much in the reader, so 500 need 24 cores. The cluster and its load take 7 more, and the load's one thread slows down first.

| the feed's time, among 80 readers | share |
|---|--:|
| fetching the wanted frames, which have mostly left the caches | 32% |
| the kernel | 20% |
| the index, once for each thread | 18% |
| the cipher | 11% |

A reader's time is flat: the kernel 26%, the cursor and the handler 20%, the cipher 13%, and laying batches out 9%.

Touching frames ahead has now lost three times. What is left is to copy each frame to its readers while it is still in the nearest cache, and to index once for all of a relay's threads.
Both need a second path for late readers and repairs, and neither was built. Subscribers of one host should still form a group, or read shared memory.
