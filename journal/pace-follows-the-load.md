# A pace that follows the load

**Problem.** With the defaults of a host of under ten cores, a leader sequenced 0.6M of the peak's 2M messages a second. [The pace](pacing.md) stopped at 500 µs, and a full datagram
ignored it, so 400 gateways sent more datagrams than one or two lanes could answer. The kernel dropped the rest, and the repairs made more.

## The limit

An *exchange* is one send by a gateway and the lane's answer. A gateway with a rate of r makes about min(r, 1 / pace) a second. For the benchmark's 400, that is 190,000 at a pace of 2 ms.
Every run here is on loopback, where a send includes its delivery. These are the leader's cores at the peak, on four virtual cores, from the kernel's accounts:

| | EPYC, family 26 | EPYC, family 25 |
|---|--:|--:|
| replicators, sequencer, writer, hashing and the rest | 1.8 | 2.0 |
| the lanes, for the bytes (estimated) | 0.45 | 0.55 |
| the lanes, for one exchange | 7 µs | 10 µs |
| so the least pace, with no core ever idle | 1.4 ms | 2.7 ms |

By `perf`, 48% of a lane's time is in `sendmmsg`, 11% in `recvmmsg` and 13% in the cipher. No kernel function has over 4%. An answer thus costs two to three times its request.
The light gateways' messages wait the whole pace, and are a fifth of all. So the p99 is the *longest* usual pace, plus all other waits.

## Method

`bench --node-cores 4 --subscribers 0` on tmpfs. No host was quiet: the hypervisor withheld 0.1 to 2.5% of the cores' time, in pieces of milliseconds, which alone can set a p99.
So the variants [alternated within one run](closing-on-the-floor.md#method), every 400 to 700 ms. A cell is the median over slices of 100 ms, as p50 / p99 in ms. Variants that change nothing differ by about 15%.
Compare only within a column. The switches are in the commit "Try switches for pacing and for sharing threads", which is reverted at once.

## First design: the old controller with no ceiling

It raised the pace by an eighth when a lane was over 90% busy, and lowered it by a thirty-second under 85%. With two lanes and runs of datagrams it held the peak, at 4.2 / 21 for a whole run.
The pace averaged 5 ms and reached 12, while the lanes were only 72% busy. One lane held it too, at 7.1 / 25. A symmetric integral controller that aims at 87% was no better.

**The wrong guess was that busy time measures demand.** A lane that has less to do works in smaller batches, and time without a core counts as busy. From a pace of 2.5 ms to one of 4.5, busy time fell only from 94% to 84%.
So the last few percent of spare time doubled the pace, and noise swung it widely.

But the pace could not simply be shorter. At a fixed 1.5 ms the cluster collapsed, to 26 / 285. A lane sent one answer for every two datagrams that it took in, however far behind it was, and so left the backlog in its socket.

## Second design: receive first

Datagrams that wait overflow a socket. Answers that wait merge, and so get cheaper. A round of answers now grows by only a sixteenth of what was received. That reacts at once, needs no help from the clients,
and takes the danger out of a pace that is too short. So the controller can be gentle, and aim high.

| each row adds to the one above | family 26 | pace | exchanges a second |
|---|--:|--:|--:|
| an integral controller that aims at 87% | 3.8 / 12.8 | 4.9 ms | 108,000 |
| receive first; a backlog adds 400 µs, where it doubled the pace | 3.3 / 11.9 | 3.4 | 126,000 |
| the spare time shrinks with the square root of the pace | 2.7 / 10.0 | 2.3 | 196,000 |
| a gain of 0.2, not 0.5 | 3.0 / 11.2 | 2.4 | 174,000 |
| a run of one datagram for each 500 µs of the pace, not each 125 | 2.4 / 10.0 | 2.6 | 169,000 |
| *receive first, at a fixed 1.5 ms* | 2.5 / 10.3 | 1.5 | 247,000 |

The gain made no difference here, and 0.2 was better on family 25 (3.7 / 9.6 against 4.2 / 12.6), so it is 0.3.

**Runs.** A gateway sends before its pace is over once it has a run, which crosses the kernel as one. Long runs make the busy gateways wait, and they have half of the messages.
With no runs at all, the median on family 25 was the best of any variant, 2.1 against 4.2. But full datagrams then keep the lanes busy whatever the pace is, so it rose to 14 ms, and the p99 can never be lower.
Under 1 ms a run is one datagram, so large hosts behave as before.

**Gathering hand-offs.** Each hand-off to the sequencer wakes it, two replicators and three writers. Waking and sleeping were a quarter of the replicators' time.
With hand-offs at most every 150 µs, and at the same moments in both lanes, a run gave 2.8 / 9.2 against 2.9 / 10.4. Its best tenth of slices had a p99 of 5.9 against 7.5.
On family 25, 200 µs gave 4.8 / 11.6 against 4.7 / 14.4. That is near the noise, but twice the same way. The gap is now at most a twelfth of the pace, and so nothing without one.

**The busiest gateway's window.** The slices' medians hid a fault of the second design. Whole runs had p99s of 56 and 71 ms with no drop, and over half of that was before the lane.
The busiest gateway's window holds under 6 ms of its traffic, and a saturated lane takes about half of that to go round its sessions. So after any stall that gateway could hardly catch up.
Sessions that owe 100 answers now go before all others. One run then had a p99 of 17 ms, with 5.6 before the lane. That is few runs, and in the one of 71 a follower was rehearsing.

**When a pace is futile.** A lane can also be busy with bytes, or with shared memory. A longer pace would then only delay the light gateways, so it falls while a lane has under 30,000 exchanges a second.
At first that rule also held for a lane whose code was not yet compiled, which needs the pace most. A standing backlog of small datagrams now overrides it.

**Relays** waited four paces between their sweeps, to get round the ceiling. They now wait one.

## Tried, and no gain

On four cores, with the first design unless marked †. Each is beside its own run's baseline.

| change | without | with |
|---|--:|--:|
| Three lanes (family 25, another run) | 4.2 / 12.6 | 6.3 / 17.8 |
| Spin for 1 ms, so that the replicators share a thread | 4.7 / 14.4 | 4.5 / 13.2, for 0.4 more cores |
| Only the lanes spin, for 300 µs | 4.7 / 14.4 | 4.1 / 11.7 |
| Spin for 50 µs | 4.2 / 12.6 | 3.0 / 10.5, for 0.3 more cores |
| Short time slices although nothing spins | 4.7 / 12.9 | 4.7 / 14.4 |
| Those, and background threads at nice 10 | 4.7 / 12.9 | 4.2 / 11.3 |
| The same, with short slices for all but the lanes † | 3.0 / 11.2 | 3.4 / 15.8 |
| 24 answers in a round, not 6 | 4.2 / 12.6 | 4.2 / 12.2 |
| Answers strictly oldest first † | 2.7 / 11.3 | 2.9 / 10.4 |

Brief spinning may be a real gain, as waking a virtual core is slow. It stays off because `spin` also turns on polled writes and the rehearsal, and burns a container's quota. It was not tried with the second design.

Two designs were not built. *Clients that back off by the age of their oldest unacknowledged byte* would need no controller, but a lane acknowledges with its answers, so a slow disk would delay an idle cluster's messages further.
*Windows that add up to the socket's buffer* would rule out drops even in a stall, but a quiet gateway's burst would then need several round trips.

## A light load on a large host

At 100k a second on tmpfs with 32 cores of family 25, where the floor had 41 / 99 µs. No pace is asked for. Cells are in µs.

| | p50 / p99 | the leader's cores |
|---|--:|--:|
| as it was | 87 / 201 | 7.1 |
| **a spinning thread yields at most every 20 µs** | 79 / 187 | 6.1 |
| a shared thread that falls behind gives back only half of its lanes | 80 / 220 | 6.6 |
| that, and only after 1 ms, not 300 µs | 80 / 204 | 6.1 |
| lanes and replicators share with each other | 82 / 210 | 6.6 |
| all three, and threads merge until they are full | 103 / 296 | 4.4 |
| threads merge only up to 40% | 78 / 309 | 10.1 |
| commits are announced after 300 µs, not 30 | 82 / 204 | 7.3 |

Only the rarer yield was kept. On family 26 it also saved half a core, at the same median. The others save cores by answering a burst later, and latency comes first.
**Three cores are out of reach without a pace:** unbatched, the lanes were busy for 1.9 cores, beside the sequencer, the writer and a replicator.
The median of 84 µs was 15 to the lane, 10 to a position, 17 to a follower, 10 on its disk, 15 for its report, and 20 for the answer. The floor has the same four hops, at about 10 each.
Ours add hand-offs, the cipher, and queueing on shared threads, at 5 to 10 µs a hop. No one stage holds the difference.

## Whole runs

With four cores of family 26 for each node and four for the load, `--warmup 18s`, and 4 to 5 s measured. The host's other 16 cores were overloaded. *Withheld* is over all 32, for the whole run of about 28 s.

| case | sequenced | p50 / p99, ms | dropped in the measured seconds | withheld, core-seconds |
|---|--:|--:|--:|--:|
| the peak | 2.0M | 2.0 / 17; 2.6 / 17 | 0; 0 | 5; 16 |
| `bench/schedule microbursts`, a new seed | 2.0M | 2.7 / 17 | 0 | 8 |
| `bench/schedule opening`, before the busiest were answered first | all | 2.9 / 18 | 0 | 2 |
| the leader is killed | 2.0M | 3.7 / 39, and a longest wait of 62 | 0 | 43 |

Drops are the nodes' sockets' counts, from the first measured second's end to the last one's start. **Three of these five runs dropped datagrams before that,** up to 71,000, in a warm-up that meets cold code with the full peak.

**The aim of a p99 of 5 ms is missed.** The leader uses 3.6 of its 4 cores, and the pace is about 2.5 ms. Of a median of 2.6 ms, 1.0 passes before the lane, 0.9 until the commit, and 0.7 on the way back.
The replicators wait for a core for longer than they run. The best tenth of slices had a p99 of 6 to 7 ms, so the host's noise is not the whole miss. Only a cheaper answer, or fewer cycles for each byte, would leave the cores idle enough.

The last build was also run on a machine of family 25 from which the host withheld two to six of 32 cores throughout, with 20 spinning loaders. **Nothing held its usual figures there, and the peak on four cores was not held:**
0.9M to 1.9M were sequenced, with drops, against 0.9M for the old pace. Five nodes got 1.5M. On a quieter such machine the first design had held 2M, at 4.5 / 19, and with five nodes at 13 / 130.
The benchmark now spins half as many loaders.

## Left open

- **The peak on disk, on a large host, has no quiet comparison of old and new.** On that disturbed machine the new gave 14 / 40 and 17 / 75, and the old 11 / 53. On tmpfs they gave 8.0 / 41 and 1.6 / 22, with more withheld from the new.
  Time without a core counts as busy, so a disturbed host may get too long a pace. With three lanes on 16 cores at 1M, the new build gave 0.63 / 7.0, and the build before all this speed work 0.68 / 16.
- **Seven cores at the peak cost latency.** With `lanes = 3` and the first design the leader took 7.4 cores, at 2.8 / 18. Six lanes and the old pace took 10.6, at 1.2 / 4.4. The default stays six.
- **4,000 sockets at 2M** held, at 8.8 / 26 in a usual slice with the first design; the old pace had 6.4 / 33 for a whole run. No pace from 0.5 to 3 ms changed that. Most such gateways send more rarely than that, so there is nothing to gather.
  Ten loaders were full, and 6.6 ms of the median were theirs: the offer, and the way back.
- **4,000 gateways through relays** did not hold 4M: 2.4M with four relays, on a machine with no core to spare. The busiest gateways fall behind, as [before](crowded-relays.md).
  At 2M on the disturbed machine, the new build sequenced 1.2M and the old pace 1.8M, again with more withheld from the new. So waiting one pace between sweeps, and not four, is not shown to be harmless.
  A turn that grows with a link's tunnels was written, but could not be judged, and is not in.
