# Where the time goes

One table for each build at which we chose what to speed up. The newest is last.

## 0.3.0 with encryption, before shared reading and the long pace

**The run.** `kestrel bench --rate 2000000 --warmup 12s --seconds 10`: 400 gateways on 400 sockets, 120 bytes, three nodes with real syncs, at 3e604f28.
All ran on one 32-core virtual machine (AMD EPYC with AVX-512), over loopback and on one disk. **This is not the full size:** the job has 2,000 subscribers, and this build carries 50 and not 200.
So publishing was timed with 4 subscribers on disk, and delivery with 50 and 200 on tmpfs. Separate machines would not have helped, as [our links](many-hosts.md) carry less than the leader sends.

**The limit** for an acknowledgment is [the floor](../bench/yardsticks/README.md), a C program that moves and syncs the same traffic with no protocol. It ran in turn with Kestrel.
The limit for delivery is arithmetic: a subscriber of the whole stream must hash 274 MB a second, which is 0.0055 of a core at the 50 GB/s of CRC32C.

| | typical | slowest 1% | limit | over the limit |
|---|--:|--:|--:|--:|
| acknowledgment, quiet run | 634 µs | 2,365 µs | 484; 1,797 | 1.3x; 1.3x |
| the run before it | 709 | 13,574 | 484; 1,543 | 1.5x; 8.8x |
| the first run on a new disk | 15,622 | 3,097,494 | 472; 5,670, timed afterwards | 33x; 546x |
| delivery to 50, on tmpfs | 1,050 | 8,651 | 0.3 cores | 11.6 cores, 42x |
| delivery to 200 | 1,909 | 3,078,619 | 1.1 cores | 135 fell behind |
| the leader is killed: longest wait | | 17,180 | about 2,000: a vote and a commit, each synced | 9x |
| highest rate, from 8 sockets on tmpfs | 6.3M a second | | 20M, by the estimate for one thread that only applies | 3x |

**By stage,** in the quiet run. Cells are the mean in µs among the messages around the median, and around the p99.

| stage | typical | slowest 1% | the message is |
|---|--:|--:|---|
| in the gateway, and on the way to a lane | 135 | 202 | waiting for its gateway's pace |
| until it has a position | 24 | 100 | computed on |
| to the follower, and its report back | 32 | 92 | sent |
| for the write before | 153 | 918 | waiting for the disk |
| written and synced | 228 | 871 | on disk |
| answered | 65 | 186 | sent |

So a typical message is on disk or waits for it for 60% of its time, waits for the pace for 21%, is sent for 15%, and is computed on for 4%. Among the slowest 1% the disk has 76%.

**By gateway.** Half of the gateways had a p99 under 2.6 ms, 90% under 2.8, and the last 3.0. In the first run those were 59 ms, 96 ms and 3,355 ms.

**By thread,** in cores, from the kernel's accounts over 4 s. This run had `spin=1us`, so that idle threads sleep. No thread waited for a core for over 6% of the time.

| | own code | kernel |
|---|--:|--:|
| the leader's six lanes | 1.65 | 3.33 |
| its sequencer | 0.59 | 0.34 |
| its replicators | 0.56 | 0.72 |
| a follower's one thread | 0.41 | 0.18 |
| each node's writer, which polls | 0.15 | 0.62 |
| each node's hashing and index | 0.42 | 0.04 |
| the load generator, with the client library | 4.35 | 5.63 |

The disk had a request outstanding for 94% of the time, and took 835 MB a second.

**Why the last were last.**

- In the quiet run, a slow write, and the wait behind it.
- In the run before it, 9.6 of the 13.6 ms passed between the leader and the deciding follower's log. That stall was not traced.
- In the first run the disk was slow, at 6 ms a write, though it carried the whole rate on average. The busiest gateway alone then waited 3 s for credit. That is coordination, and no lack of capacity.
- With 200 subscribers, more work: each copies and verifies the stream for itself, and once late, replays it for itself.
- At the highest rate the followers' threads were full, the hashing threads at 0.85, and a follower fell behind.

**What follows.** The machines are busy with work that is repeated, so each gets less to do: one copy for many subscribers, one replay for all who are late, fewer datagrams for the lanes, and fewer passes over each byte.
Credit must not starve the busiest gateway when commits are slow.

## With groups, sweeps, sets of topics and the long pace

**The run.** `bench/fan-out symbols-400` on tmpfs, for 60 s: 400 gateways on 400 sockets, 2M execution reports a second, and 5,010 subscribers in 14 processes behind four relays. Sixty read the whole stream, and the rest ten topics of 5,000.
Each node had four cores of one 32-core virtual machine (AMD EPYC with AVX-512), and all else shared the other 20. The host withheld 0.8 of a core. **This is the full size, and it did not hold:** groups fell behind, and the place of 1,238 subscribers expired.
Beside it is `bench/fan-out blocks` on tmpfs, the largest crowd that held: 1,010 of the whole stream and one publisher, with a freeze, a relay's restart and the leader's death. Each is one run. [The other runs](the-crowd-at-full-size.md) are apart.

**The limit** for delivery is again the CRC32C of the bytes that each asked for, at 50 GB/s a core. For a handler that is called for each message it is the 5 ns of the best prototype. The limit for an acknowledgment is the floor on tmpfs, 0.15 to 0.2 ms and 0.5 at the p99, which was not run again.

| | typical | slowest 1% | limit | over the limit |
|---|--:|--:|--:|--:|
| 5,010: acknowledgment | 3.3 ms | 737 ms | 0.2; 0.5 | 17x; 1,500x |
| 5,010: delivery | 32 ms | 2,230 ms | 1.5 cores | 8.3 cores in groups, 5.5x |
| 1,010: acknowledgment | 1.2 ms | 363 ms | 0.2; 0.5 | 6x; 700x |
| 1,010: delivery, the faults included | 8.6 ms | 1,880 ms | 5.8 cores | 12.2 cores in groups, 2.1x; it was 42x for 50 |
| 1,010: the leader is killed, longest wait | | 15 ms | about 2 | 8x |
| 4 subscribers, 400 sockets, on disk, four cores a node, 10 s | 3.3 ms | 17 ms | | |

**By stage,** with 5,010. Cells are the mean in µs among the messages around the median, and around the p99.

| stage | typical | slowest 1% | the message is |
|---|--:|--:|---|
| before the library takes it | 42 | 689,720 | waiting for credit, or for its loader's core |
| in the gateway, and on the way to a lane | 1,003 | 36,197 | waiting for its gateway's pace |
| until it has a position | 377 | 987 | waiting for a thread, and computed on |
| to the follower, and its report back | 658 | 940 | sent, and waiting for a thread |
| for the write before, and written | 221 | 426 | on tmpfs |
| answered | 1,035 | 3,274 | waiting for its lane's pace, and for its loader |

So a typical message waits for a pace or a loader for 62% of its time, and is sent or waits for a node's thread for 31%. **By gateway,** half had a p99 under 235 ms, 90% under 302, and the last 1,946.

**By thread,** in cores, from the kernel's accounts over 8 s.

| | 5,010: running | waiting for a core | 1,010: running | waiting for a core |
|---|--:|--:|--:|--:|
| groups | 8.3 | 2.4 | 12.2 | 0.9 |
| the ten witnesses | 1.8 | 5.8 | 2.8 | 2.6 |
| relays | 1.5 | 1.9 | 1.4 | 1.0 |
| the load generator | 4.6 | 1.3 | 1.0 | 0 |
| the nodes' lanes | 1.7 | 0.5 | 0.4 | 0.3 |
| their consensus, replication, writing and hashing | 3.4 | 2.2 | 3.8 | 2.1 |
| their feeds | 1.4 | 0.5 | 1.1 | 0.7 |

**Why the last were last.**

- With 5,010, more work. The 20 shared cores were nearly full, and each group's thread was 70% busy. The cluster stalled in the warm-up, and the burst that followed left groups up to 2.4 GB behind. From the tenth second on, those that were left kept within about half a second.
- With 1,010, deliveries waited for the faults: a frozen process has a quarter of them. The publisher's slowest 1% waited for credit, and that was not traced. It was not at the faults, where no message waited over 59 ms.

**What stands in the way.** A CRC32C for each of 2,000 takes 22 cores of this processor at full load, and twice that with a reserve, so that job needs two hosts. A topic's delivery takes 27 ns, half of it in the handler, so 5,000 with a reserve need 16 cores.
Those do not fit beside three nodes, 400 gateways, four relays and ten witnesses. The next gains are in the naps of ordinary subscribers, and in a second feeding thread for a node.

## The same build on a quiet host, beside the first

The runs of the last section shared a full host. These had a quiet 32-core virtual machine without AVX-512, and four subscribers or one. The two builds took turns, three times. Cells are p50 / p99 in ms, of the median run and then the worst.
[A later entry](measuring-0.3.0.md#figures-that-left-the-manual) has the flags. The newer build holds many changes, whose own entries time them alone as far as that was done.

| | 3e604f28 | a8b778fd or a6a20a5f | the floor |
|---|---|---|---|
| the peak on disk | 1.08 / 3.9; 1.11 / 4.1 | 1.00 / 2.9; 1.03 / 3.0 | 0.58 / 0.90; 0.63 / 1.01 |
| the peak on tmpfs | 0.38 / 1.6; 0.52 / 1.7 | 0.35 / 1.4; 0.41 / 1.5 | |
| the peak through four relays | 0.72 / 6.0; 1.19 / 8.6 | 0.47 / 4.6; 0.49 / 4.8 | |
| 5M a second on tmpfs | 5.4 / 195; 10.7 / 721, at 4.7M | 0.92 / 4.5; 0.94 / 5.0 | |
| the peak on nodes of four cores | not run | 1.87 / 9.0; 2.7 / 13.7 | |

So an acknowledgment is at 1.7 times the limit typically, and 3.3 times in the slowest 1%. Among those, the write and the wait for the write before take 1.7 to 2.0 ms of the 2.9, while the floor's whole p99 on the same disk is 0.9.
**That is what stands in the way:** our writes have a longer tail than the floor's, and we have not found why.

A run on a host that withheld cores had suggested that the long pace made tmpfs and relays worse. On a quiet host it does not. But time that a host withholds counts as a busy lane, and so lengthens the pace.

## With a relay's index, jumbo feeds and wide windows

**The acknowledgment,** at the peak on disk with four subscribers, at 08f804869 on a quiet host. The load generator is a newer one, so the totals do not compare with those above.
The median of three runs was 0.89 / 2.3 ms against the floor's 0.63 / 1.03, which is 1.4 and 2.3 times the limit. These stages are of the best run, 0.76 / 2.1, in µs.

| stage | typical | slowest 1% | the message is |
|---|--:|--:|---|
| before the library takes it | 19 | 147 | waiting for its loader |
| in the gateway, and on the way to a lane | 120 | 326 | waiting for its gateway's pace |
| until it has a position | 34 | 130 | computed on |
| to the follower, and its report back | 35 | 85 | sent |
| for the write before | 178 | 535 | waiting for the disk |
| written and synced | 282 | 566 | on disk |
| answered | 89 | 383 | sent, and waiting for its loader |

The disk has 61% of a typical message, and 51% of the slowest. [One cause of its tail](the-core-that-finishes-writes.md) was our own hashing, and was worth about a tenth of the p99. The rest is spread over every stage.

**The full size** now holds without faults. [The crowd's entry](the-crowd-at-full-size.md#the-second-attempt) has each thread.

| | cores | limit | over the limit | what stands in the way |
|---|--:|--:|--:|---|
| 2,000 of the whole stream | 22.5 | 21 | 1.07x | The checksums leave no core for catching up. It needs a second host. |
| 5,000 of ten topics | 10.2 | 1.5 | 7x | A delivery costs 21 to 34 ns. The acknowledgments' p99 is 20 to 24 ms, as nodes and gateways wait for cores. |
| 250 sockets of their own | about 1,000 ns a delivery | 355 | 2.8x | [Cache misses](sockets-of-their-own.md) in the relay, and the kernel. |
| the highest rate | 88 to 125 ns a message in each of three threads | 83, for 12M | | [They fill together](the-ceiling.md), so no one change raises it. |

### Low margins

Six tests of the simulator failed when these changes first met. Three were real: a relay's wider trunk overflowed a lane's socket, which failed two, and too much credit timed out gateways that joined. Two showed older waste that a shift of timing had exposed, and one had a wrong tap.
`SecondSiteTest`'s ratio of p99s, which must stay under 1.25, was 1.00 to 1.25 over eight seeds before and 1.06 to 1.20 after. Any change of timing can therefore fail it.
`ListOfStoresIT` once found none of its 32 messages in the first object, on a host with a load of 90. It had not looked at their outcomes, and now does. The cause is not known.
