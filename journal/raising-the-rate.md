# Raising the rate, thread by thread

**Problem.** A quiet machine held 4.5M messages a second from 400 sockets, and 4.9M from 8. The aims are 5M, and 8M and then 11M.
A thread that sees every message has 200 ns for each at 5M, 125 at 8M and 91 at 11M.

The quiet machine was a VM with 32 cores of an older EPYC, without AVX-512. Runs were `./kestrel bench --rate R --sockets S --dir /dev/shm/D --set disk_budget=1GiB`, with 4 to 8 s of warm-up.
Profiles are async-profiler's over 2 or 3 s, divided by the messages answered meanwhile. The profiler starts late, so its figures are a fifth to a third too low.
The micro-benchmarks ran on one core of a busy, newer EPYC with `-XX:UseAVX=2`, with 400 clients in Zipf's proportions and cold term buffers.

## Where the time went

From 8 sockets, overloaded, at d2f34101; ns a message.

| thread | all | tags | kernel | client table | checksum | fetching from another core |
|---|--:|--:|--:|--:|--:|--:|
| a follower's consensus thread | 198 | **102** | 29 | 26 | 11 | |
| a replicator | 110 | **61** | 25 | | | 9 |
| the sequencer, without its idle cycles | about 100 | | | 29 | | 16 |
| sealing, on its first thread | 123 | | | | | |
| a loader of the benchmark, without its idle cycles | about 780 | 100 | 80 | | | |

**The wrong guess** was that a follower is slow because it walks every message. That walk was an eighth of its time. Half went to [tags that were fast only with AVX-512](datagram-tags.md#pmac-was-fast-only-with-avx-512),
which no profile on the newer processor could show.

## What each change gains by itself

| change | gain | verdict |
|---|---|---|
| Tags by NH on 64-bit words (abc9caa3) | A follower's tags fell from 102 to about 40 ns. | Replaced by the next |
| Tags by NH with vector instructions (ccc1216c) | A full datagram's tag fell from 283 to 176 ns in the micro-benchmark. | Kept |
| `Ring` reads its words directly (3a18847b) | A prefetch of cached lines fell from 2.2 to 1.6 ns a message. Its other uses were not measured alone. | Kept |
| The sequencer's and the follower's loops keep their addresses in registers (71ee7174) | Nothing in the micro-benchmark. In one pair of profiles the sequencer's loop fell from 49 to 39 ns. | Kept |
| A client's record has the length of its array of positions (361880ec) | Reading the length from the array had taken 6 to 7 ns on both threads. With the row above, applying a message fell from 34 to 28 ns in the micro-benchmark. | Kept |
| A payload takes one addition a word, and the offers' delays are sampled (9801c027) | By profile on the busy machine, making a payload fell from 39 to 21 ns. | Kept |
| An offer does not look into two empty maps (425e0ed8) | One of them had taken 22 ns with 400 sockets. Much of that miss then moved to the next field that is read. | Kept |
| A receive call takes at most 128 KiB, so that the bytes stay in the cache (18cd74c8) | A follower's thread took 128 ns with it and 121 without. It saved 16 ns of copying, and spent more on reports and cycles. | Reverted |

These were tried only in the micro-benchmark, with the variants interleaved in one process. The sequencer's loop and its checksum took 49 to 70 ns there, depending on the machine's other work.

| variant | ns a message |
|---|--:|
| Touch the destination's lines first | +14 |
| Lay the frames out in a cached buffer, and copy them at once | +5 to +11 |
| Copy payloads by an unrolled loop of words | −5 with AVX2, +2 with AVX-512 |
| Do not remember positions at all, which is no option | −15 to −26 |
| Touch a client's next 64 positions together | 0 |
| Gather 256 positions, and store them in a loop of their own | −6 |
| the same, with a pass that loads their lines first | +6 |

So remembering positions is a third of the loop. Gathering them was not built, as every reader of the table would first have to flush it.

## The sum, on the quiet machine

One run each at 390dfe10, which also has other work's changes. Latencies are p50 / p99 / longest, in ms. The floor at 2M on tmpfs was 0.23 / 0.47.

| case | before, at d2f34101 | after | steal, s |
|---|---|---|--:|
| 5M from 400 sockets | 4.4 to 4.5M a second | held for 60 s; 1.8 / 3.9 / 41 | 9.9 |
| 8M from 8 sockets | 4.5 to 5.8M | 7.3 to 8.6M, and not held; 6.7 to 7.2M with objects aligned to 64 bytes | 0.7, 3.6 |
| 10M from 8 sockets, one subscriber, profiled | | 6.2 to 7.9M | 1.0 |
| 4M on disk, for 3 s | | held; 1.7 / 6.1 / 13. The floor at 4M, run next, had 1.1 / over 200. | 0.3 |
| 2M, with 10M for 20 ms in each of 3 s | 0.70 / 23 / 30, [in another sitting](serving-a-backlog.md) | 1.0 / 11 / 18 | 1.7 |

The first run at 8M exited with 1, as a subscriber that trailed was told that its part of the stream had expired.

**What is left.** From 8 sockets a message still waits 4 to 7 ms for a follower, whose consensus thread is full at 7 to 8.6M. Its profile now has 93 ns, and no large part: 20 for tags, 18 for the client table,
16 in the kernel, 11 for the checksum, 9 to copy into cold term buffers, and 19 spread over dispatching and the cycle. By the same profile a replicator has 47 without its idle cycles, and the sequencer about 85.
The sequencer and the benchmark come right behind the follower:
the busiest gateway sends 15% of all messages, and on this processor its thread drained a backlog at about 1.45M a second, which allows 9.5M. So 11M needs all three to be redesigned, or a faster processor.

## A second thread for a follower

In the commit "Try receiving a follower's datagrams on a second thread", an overloaded follower hands its socket to another thread, which checks the tags and passes the datagrams on through a ring.
It was reverted. On the newer processor, beside 4 to 7 cores of other work, one pair of profiled runs at 5M from 8 sockets had a p50 / p99 of 0.33 / 8.6 ms without it, and 1.6 / 39 with it.
The consensus thread lost 27 ns of tags and its receive calls, and gained 10 for fetching from the other core. Heartbeats then also wait whenever that thread has no core.

## A light gateway on a runaway's socket

slow-2 stays open. Its test wants a p99 of three commits, and 81% of the link for payload. On its one seed, a gateway with a socket of its own already waits 2.1 commits.

| | that gateway's p99, in commits | payload |
|---|--:|--:|
| as it is | 5.6 | 77% |
| credit grows no further than what the session is served in its horizon | 6.8 | 77% |
| no probes of the commit window, which is no option | 4.0 | 77% |
| both | 6.3 | 77% |

So the controller's rules do not reach it. The light gateway would need an order of its own within the connection, which is a change to the pipe's protocol.
