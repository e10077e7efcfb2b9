# Passes over a byte: what is worth removing

**Problem.** A leader copies each byte 16 times, every node hashes it twice, and two threads note each message's position. Any of those might be the next limit after [the follower's thread](a-second-receiver.md).
These are ns a message by async-profiler, at about 7.3M a second from 8 sockets with [jumbo frames](jumbo-frames.md), on an EPYC without AVX-512. Idle spinning is left out.

| thread | all | largest parts |
|---|--:|---|
| sealing, on each node | 125 | SHA-256 90, fetching 10, CRC 9 |
| the sequencer | about 100 | waking other threads 19, the client table 18, framing 18, fetching 14 |
| each replicator | 65 | the kernel 28, the cipher 18 to 22, fetching 4 |
| the same at an MTU of 1,500, from 400 sockets | about 165 | the cipher 59, the kernel 45, fetching 9, two copies about 18 |
| keyed hashes, on each node | 60 | NH 39, CRC 17 |
| the index for retries, on each node | 47 | fetching 10, its table 11, CRC 8 |

So copies within one core's cache are nearly free, and their number misleads. What costs is the first touch of a line that another core wrote, the kernel, and the two algorithms.

## Keyed hashes

NH needs two multiplications for 16 bytes, and took 13 cycles. It copied each block into an array so that the compiler would lift the bounds checks out of the loop, but with the launcher's flags the compiler does not.
Reading in place, after one check, took a message's 136 bytes from 20.4 to 9.4 ns in a micro-benchmark on a newer EPYC, with the same codes. In whole nodes there it fell from 29 to 14 ns. Replays check the same codes, and gain as much.

**Hashing once was not built.** A seal is the SHA-256 of a whole segment, which released stores hold and `sha256sum` can check. Codes for strides could follow from its inner states, but the JDK cannot start from one,
and every replay would then run at SHA-256's speed, a quarter of NH's. Sealing already takes a second thread when it is behind, which is enough for 15M.

## Recent positions

Without them, which is no option, a follower's client table fell from 23 to 5 ns, and 6M from 400 sockets had a p50 / p99 of 1.1 / 3.5 ms instead of 1.5 / 6.5. That was when the follower's thread was the limit. With a second receiver it has room, but the sequencer's table [still counts](a-second-receiver.md#what-it-gains) at 12M.

| option | verdict |
|---|---|
| Drop them, and ask [the index for retries](an-index-for-retries.md) | It has only committed strides, and answers on another thread. Every retry after a fail-over would wait for a commit and a further round trip, and twins retry every message. |
| Build them from the term buffers at the first retry | After a quiet hour, one retry would make the sequencer walk up to 256 MiB. |
| One ring of cache lines for all clients, filled in order | Built in "Try keeping recent positions in one ring of cache lines", and reverted. |
| **Less work for each message:** the oldest number follows from the last, and the parity is updated and not recomputed | Kept. |

These are ns a message for the table and a copy into cold memory, with 400 clients in Zipf's proportions: the tenth percentile of 61 rounds, in two runs on a shared machine.

| | clients interleaved | in runs of eight |
|---|--:|--:|
| the copy alone | 6.9, 6.1 | 6.7, 6.2 |
| as it was | 21.2, 21.2 | 19.0, 15.5 |
| one ring | 18.1, 23.8 | 14.1, 16.4 |
| less work | 23.0, 21.8 | 12.9, 11.7 |
| less work, and only 16 positions a client, which is no option | 11.7, 14.4 | 10.4, 15.9 |

**The wrong guess** was that the arrays' cache misses were all of it, and that writing lines in order would hide them. The ring gained nothing that stands out from the noise.
What was kept gains 4 to 6 ns where a gateway's messages come together, as they do from 400 sockets, and nothing from 8.

## Not built

| candidate | why not |
|---|---|
| Encrypt once for all followers | Each replicator has its own thread, so it would save cores but shorten no thread. Each datagram also echoes its own follower's challenge, and followers differ in their windows and repairs. |
| Encrypt from the term buffers into the kernel's batch | It would save about a tenth of a replicator at 1,500, and less with jumbo frames. Every socket and cipher would need a second interface. |
| Stripes over threads and ports | With jumbo frames one replicator has room for about 15M. At 1,500 it limits the rate to 6 or 7M without AVX-512. A cloud's cap of 5 Gbit/s for one flow limits it to 4.4M, by arithmetic. **Those two cases still need stripes.** |
