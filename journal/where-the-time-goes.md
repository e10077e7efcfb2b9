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
