# The tail of deliveries to a crowd

**Problem.** [After the last work on fan-out](fan-out-at-scale.md), the delivery p99 was 99 ms for 100 subscribers at 2M messages a second (`deep`), 187 ms for 2,000 at 100k (`wide`), and 58 ms for 200 over UDP (`crowd`).
At 11.5 ns a delivery each case should need 2 or 3 cores, so something seemed to stall. [The manual](../docs/internals/capacity.md) has today's figures.

**Method.** Each figure is one run of 4 s, with the data on tmpfs, on a virtual machine with 32 hardware threads of an EPYC that ran nothing else. There were three sittings, D, E and F, on three such machines, so compare figures across sittings with care.
`deep` here means `deep-few-sockets`. A trial build printed the p99 of each 100 ms and of each thread, and the kernel's `schedstat` gave each thread's wait for a core. A fault in that script lost all runs of `wide` and `deep` in sitting D.

## Two causes

**The arithmetic was wrong by five times.** The 11.5 ns is for large batches, an idle sibling thread and no handler. With the benchmark's hash on a full host, a delivery takes 50 to 60 ns. So `wide` and `deep` need 10 to 12 cores, and `crowd` was measured at 14.
Spinning nodes and load threads take another 12 to 16. A reader that shares a core with one of them gets half of it, and builds up a backlog. With half as many subscribers no reader waited for a core, and the tail vanished.

| sitting F | acknowledgments' p99, ms | deliveries' p99, ms | ratio | aim |
|---|--:|--:|--:|--:|
| `deep` | 6.3 | 9.3 | 1.5 | 2 |
| the same with 50 subscribers | 0.32 | 0.36 | 1.1 | |
| `wide` | 2.0 | 5.4 | **2.7** | 2 |
| the same with 1,000 | 0.21 | 0.27 | 1.3 | |
| `crowd` | 1.5 | 5.0 | **3.3** | 3 |

**The warm-up was too short.** At 100k the first segment ends 4.2 s into the full rate, which was just inside the measured time. Deliveries then pause once for about 50 ms, on all reading threads, while acknowledgments go on. That one pause is over 1% of a run of 4 s.
In sitting E, with 4 s of warm-up and 17 readers that never waited for a core, `wide` had a p99 of 39 ms against 0.27 for acknowledgments. In F, with 8 s, all three runs at 100k showed the pause in their warm-up, at that position. The run with 1,000 showed none at the second segment's end.

**Most of the gain at 100k comes from leaving that pause out of the measurement, not from a faster product.** Its mechanism was not found. The JVM logged no uncommon trap in the readers' code, and UDP readers see it too. Code that runs for the first time at a checkpoint, in readers or followers, is our guess.
A backlog from the cold start did the same to `deep`: with 14 threads and 6 s of warm-up its p99 was 376 ms (E), and in a like run one thread was still working that backlog off.

## What each change gains by itself

| change | gain | kept |
|---|---|---|
| Warm up for 8 s at 100k | `wide` from 30 ms (E) to 5.4 (F); `crowd` from 23 (D) to 5.0 (F) | yes |
| A crowd of the benchmark's UDP readers sleeps, as real subscribers do | `crowd` from 43 to 23 ms (D), with the next row; with 8 readers and 8 load threads, from 47 to 60 | yes |
| The benchmark's hash has half as many multiplications | none: a delivery with it took 46 ns before and 48 after, as the multiplications now waited for each other | with the next |
| and they do not wait for each other | from 46 to 39 ns at the median, and from 29 to 24 at best, on one thread of a busy host | yes |
| Fewer reading threads start no more load threads | not timed by itself; 8 load threads took 5.7 to 7.3 cores at 100k, and 3 take 3 | yes |
| Four threads for each relay in place of two | `crowd` 41 ms (E) | no |
| A spinning thread sleeps for a while once a yield has cost it 0.1 ms (ae9cee19) | `wide` from 30 to 47 ms; `crowd` 18 ms; the peak's acknowledgments from 0.90 to 1.23 ms (E). The first two were hidden by the pause. | no |

## One relay feeds 20 at the peak

With 8 threads, some have three readers and send over 750 MB/s, so the relay shares digests. Each of the 20 then pays for SHA-256, which on one host is more than is left. With 10 threads it stays with full tags.

| run | the 21 receiving threads, cores | the sending threads, cores | acknowledgments' p99 | deliveries' p50, p99 | fell behind |
|---|--:|--:|--:|--:|--:|
| 8 threads (D) | 11.2 | 4.6 | 935 ms | 657 ms, 3.0 s | 15, of which 5 did not finish |
| 10 threads that gather for 0.5 ms (E) | 7.1 | 4.7 | 8.8 ms | 16 ms, 301 ms | 0 |
| the same (F) | 10.8 | 4.3 | 1.6 s | 33 ms, 1.7 s | 0 |
| **10 threads** (F) | 6.3 | 5.3 | 7.2 ms | 3.1 ms, 25 ms | 0 |

The longer gathering (72166329) was reverted. In its second run publishing had a backlog from the warm-up, and the receivers' cost suggests that working it off turned the digests on. The host is full in this case, so that can probably happen without the gathering too.
The errors of the five that did not finish were not kept. The nodes kept under 4 s of the stream, so their place had probably expired.

## One sending thread

The kernel alone sends 3.4 GB/s to 20 sleeping receivers (D), so the aim of 3 leaves 55 ns for each datagram's tag and copies. **It is missed.** Half of the thread's time is the kernel's, and a sixth goes to copying.

| change | gain by itself |
|---|---|
| `TagBatch` makes up to 64 short tags with two calls of the cipher | from 124, 133 and 167 ns a tag to 73, 79 and 97, on a busy host |
| While the relay shares digests, a turn has 248 kB in place of 62 | from 1.91 to 2.12 GB/s to 28 readers (E) |

The longer turn came from the floor: on a busy host, one, two and four messages for each wake-up gave 2.3, 3.0 to 3.3, and 3.5 to 4.1 GB for a second of the sender's time. Its longer bursts have not been tried on a real switch.

## A delivery from shared memory

The unchanged code took 10.6 ns at best in batches of 32, and 9.9 with eight times the rounds, on an EPYC with AVX-512. The median was 10.8 or more, so **the aim of 10 is missed.** The checksum is a quarter of it, the copy a sixth, and the rest is flat.
A loop of its own for plain messages (68cab70b) gained 0.1 ns in batches of 32, and lost 1.2 in batches of one. It was reverted.
