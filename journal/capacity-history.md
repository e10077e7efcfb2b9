# Capacity of the read side, build by build

The runs up to a87bf1b. [docs/capacity.md](../docs/internals/capacity.md) has the latest figure for each case.

The full target is 2,000 subscribers at 2M msg/s. The stream is then 275 MB/s, and 2,000 copies are 550 GB/s, so no
run here is that target. Each says how many subscribers were fed, at what rate, over how many sockets and hosts.
Messages have 120 bytes and the MTU is 1,500. Every subscriber has its own cursor, copy and hash. The runs predate
[the fixes since 9013643](checks-of-the-fixes.md#speed).

## What a reader and a relay cost

Measured on a virtual machine with 32 threads of an AMD EPYC without AVX-512. That matters: without it the JDK runs AES
one block at a time, and tags then take 42% of a feed's time (profiled on a Xeon with AVX-512 turned off).

| part | measured |
|---|---|
| a delivery from shared memory, with the bench's hash | 70 to 100 ns on a full machine, more with small batches; about half is the bench's own checking |
| a relay's sending | 500 to 800 MB/s a thread on loopback: 8 relays do not quite keep up with 6 to 7 GB/s |
| one reader that is behind | over UDP, 510 to 760 MB/s; on the node's host, up to 1,230 MB/s |
| memory | 256 MiB of term buffers a relay; 1 MiB a subscriber, however slow it is; up to 32 MiB for each kind of replay that a feed serves |

## What the full target needs

This is arithmetic from the table above, with every thread loaded to about half. It has not been run.

| layer | sizing | count |
|---|---|---|
| subscribers | 0.21 of a core each, so 50 take 21 cores at half load, before the application's own work | 40 hosts of 32 cores |
| a relay on each of those hosts | one copy in, 2.4 Gbit/s; none out | 40 relays, on 10 Gbit/s links |
| the tree above them | one copy a relay thread at half load, two at the limit; see below | |

The tree is the weak part. A relay has one sending thread, and on this processor that thread carries two copies of the
peak stream with nothing to spare. A binary tree over 40 hosts has 38 inner relays of two cores each, which fit on
5 hosts with 50 Gbit/s out, and is five hops deep. At a tenth of the peak, one relay feeds 10 hosts and four suffice.

**Leave room on the links.** A subscriber whose host has no live relay fetches a copy of its own over UDP, so a host
whose relay dies wants 50 copies until that is restarted. Run two relays on each such host. So does one that
is lapped. A node gives all who trail [only what its link can spare](../docs/internals/flow-control.md), so they catch up only if that is
more than a copy of the stream for each.

## The cases

`bench/fan-out NAME... -- --warmup 4s` runs them, on one host. `FanOutIT`, `BenchIT`, `FanOutTest` and `OverloadTest` have
them in small. At 2M msg/s the 400 gateways share 16 sockets. A figure is from 1c07450, in six rounds on one
machine, unless it says otherwise; the fifth and sixth were on a noisy host. The p99 of acknowledgments was mostly 1.3 to 4 ms, on disk,
which makes "within 1.5 times" easier than on a fast one.

### Loss and NAKs: 2,000 subscribers on 2,000 sockets

| case | complete | NAKs | slowest repair | publishers' p99, after over before |
|---|---|--:|--:|---|
| `storm`: one follower, 2k msg/s, 6 runs | all | 2,001–2,059 | 22–32 ms | median 1.02; once **12.8** |
| `storm-relays`: 8 relays, 20k msg/s, 6 runs | all | 2,456–2,738 | 13–77 ms, median 33 | 0.63–1.23, median 0.78 |
| `loss`: 1% on every link, one follower, 2k msg/s | all | 12,701 | | |
| `nagger`: one receiver NAKs without end for 1 s | all | 8,280 | | 1.45 |

There was no election. The run with 12.8 had a gap of **25 ms** in acknowledgments; no other had one above 9. The leader fed no subscriber, and
got no NAK except in `loss`, which its followers suffer too (87). The nagger is named in the log. In `storm` the delivery p99 is 12 to 35 ms. In
`storm-relays` it is **1.6 to 1.8 s**, and 2.3 and 5.8 s on the noisy host: each relay's one thread is at its limit, and a repair overtakes
the backlog. On a Xeon with AVX-512 the repairs took 18 and 24 ms, and the delivery p99 was 78 and 114 ms.

The defence on and off, one run each on a Xeon. "Off" is a patched build with no spreading, back-off, merging or budget.

| | NAKs, on | off | repaired, on | off | slowest repair, on | off | publishers' p99, on | off |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `storm` | 2,071 | 2,463 | 2.9 MB | 3.5 MB | 21 ms | 11 ms | 0.48 | 0.97 |
| `nagger` | 8,762 | 16,732 | 2.4 MB | 576 MB | | | 1.19 | 1.86 |

### Stalls: 2M msg/s; 4 subscribers on shared memory, or 2 on 2 sockets

| case | told it fell behind | live again after | publishers' p99, after over before |
|---|---|---|---|
| `stall-shm`: 200 ms, 6 runs | no | 0.1 s | 0.71–1.35, median 0.94 |
| `stall-udp`: the same | no | 0.1–0.6 s | 0.35–1.19, median 0.86 |
| `lapped-shm`: 1.5 s inside the handler | once, and once that it had caught up | 0.8 s | 0.81; five runs at 1707f7e had 0.89–1.12 |
| `lapped-udp`: the same | the same | 1.2 s | 0.83; likewise 0.80–1.06 |
| `slow`: half the stream's speed for 7 s | the same | 0.9 s | 0.79 |

None missed a message, and there was no election and no gap above 7 ms in the second after a stall began; one noisy run had 18 ms elsewhere. In an earlier run, with the slow one 1.2 GB
behind, the largest follower had 666 MiB resident and the bench 842; with a short stall, 676 and 837.

### Replay from disk

`replay` reads 3.3 GB from a node's disk after the stream has ended, and hashes every message. `dd` read that disk at
1.3 GB/s in blocks of 128 KiB, and at 4.2 GB/s in blocks of 16 MiB.

| reader | MB/s | msg/s |
|---|--:|--:|
| on the node's host: one run, and three at 1707f7e | 1,218; 1,219–1,227 | 8.9M |
| over UDP (`--via udp`): one run on a noisy host, and one earlier | 645; 764 | **4.7M; 5.6M** |
| over UDP, three runs at 67dfc4d | 656, 865, 684 | **4.8M, 6.3M, 5.0M** |
| three more, on another machine | 714, 608, 596 | **5.2M, 4.4M, 4.3M** |
| ed35445, alternating with those | 822, 556, 513 | **6.0M, 4.0M, 3.7M** |
| over UDP, three runs at 021a7e0, on a Xeon | 1,027, 1,219, 1,174 | **7.5M**, 8.9M, 8.6M |
| the same on an EPYC | 1,217, 1,265, 1,026 | 8.9M, 9.2M, **7.5M** |
| at 8dfa85b, on a noisier EPYC | 912, 966, 1,027 | **6.7M, 7.1M, 7.5M** |
| seven more | 913 to 1,264; median 1,059 | **6.7M** to 9.2M |
| 5dab708, alternating with those | 747 to 1,217; median 996 | **5.5M** to 8.9M |
| at a87bf1b | 1,264, 745, 1,314 | 9.2M, **5.4M**, 9.6M |

**The stream itself fell short in seven of the nine at 67dfc4d and ed35445,** before the replay began: it averaged 1.82, 2.00, 1.85, 1.92, 1.75 and 1.73M msg/s at 67dfc4d, and 2.00, 1.68 and 1.67M at
ed35445, with a p99 of up to 3.2 s. This case fills fresh files for its whole length, three copies on one disk. We suspect [the disk](returning-at-peak.md), but took no profile.
At 021a7e0 it held 2.00M in five runs of six; the other had 1.89M and a p99 of 1.6 s, and one that held had a p99 of 0.3 s. At 8dfa85b it was 1.89M, 1.96M and 2.00M, with a p99 of 0.9 s, 0.14 s and 1.6 ms. At a87bf1b it was 2.00M, 1.76M and 2.00M, with 2.5 ms, 2.6 s and 2.1 ms.

### The leader does not notice

`behind-relays`, on a Xeon: 5k msg/s, a tree of 8 relays, subscribers on their own sockets, `spin=0`.

| subscribers | the leader's cores | datagrams that it took in | bytes that it fed | NAKs |
|--:|--:|--:|--:|--:|
| 20 | 1.35 | 25,965 | 0 | 0 |
| 200 | 1.34 | 26,147 | 0 | 0 |
| 2,000 | 0.90 | 26,268 | 0 | 0 |

### Catch-up: 30 GB at 2M msg/s (275 MB/s), the up-to-date nodes on tmpfs

A wiped node starts over on disk, one of two subscribers replays, and the leader is paused for 300 ms in the middle. Each case is one
run, at f353d46 unless it says otherwise. The aim is 550 MB/s, with the publishers' p99 within twice that before.

| case | who | behind | copied at | live after | publishers' p99, before and meanwhile |
|---|---|--:|--:|--:|--:|
| `catch-up` | node | 32.5 GB | 603 MB/s, 2.2x | 99 s | 0.62, 0.72 ms |
| | subscriber on the host | 30.1 GB | 1,084 MB/s, 3.9x | 37 s | 0.43, 0.52 ms |
| `catch-up`, the machine's first run | node | 33.3 GB | 576 MB/s, 2.1x | 110 s | 96, **772** ms |
| | subscriber on the host | 30.1 GB | 1,330 MB/s, 4.8x | 29 s | 0.59, 0.44 ms |
| `catch-up` at ed35445, on a Xeon | node | 32.9 GB | 844 MB/s, 3.1x | 58 s | 84, **134** ms |
| | subscriber on the host | 30.2 GB | 1,321 MB/s, 4.8x | 29 s | 0.18, 0.31 ms |
| `catch-up-paused -- --via udp`: two pauses | node | 32.8 GB | **513 MB/s, 1.9x** | 137 s | 0.52, **44** ms |
| | subscriber over UDP | 30.1 GB | **500 MB/s, 1.8x** | not in the 85 s left | 0.36, 0.46 ms |
| the same at 67dfc4d | node | 32.9 GB | 674 MB/s, 2.5x | 82 s | **319**, 24 ms |
| | subscriber over UDP | 30.1 GB | 778 MB/s, 2.8x | 60 s | 0.43, 0.69 ms |

Each run with two pauses had one election. Every subscriber got every message, nobody went back after a pause, and the node showed its time left. While one of three
nodes is recovering no other can be elected, so a pause of the leader is a gap of the same length. In two of the three runs of `catch-up` the p99 was
already high before the node started, and it was low again later, once the tmpfs had stopped growing. We suspect the virtual machine's first touch of each page.

**Beside readers over UDP the aim was met in one run of two,** on different hosts, and we know of no change between them that explains it. It was 433 and 354 MB/s before busy feeds were passed over
([what was tried](copying-against-recycling.md)). With `lanes=2` a node has two feed threads for three flows, and tags take 42% of their time.
**On a disk that all three nodes share it is missed:** there [the audit](audit.md) saw 438 to 496 MB/s from a restarted node ([the profile](returning-at-peak.md)).

In `needed`, the leader is killed while a restarted follower is 5.2 GB behind. Publishers were held for 7.4 s, while that node
copied at 688 MB/s, and then went on with nothing lost.

### Fan-out over shared memory

| case | complete | acknowledgment p99 | delivery p99 |
|---|---|--:|--:|
| `wide`: 2,000 at 100k msg/s, 6 runs | all | 2.3–7.8 ms | 17–525 ms, median **408** |
| the same at 67dfc4d, 3 runs | all | 2.3–2.7 ms | 272, 311, **859** ms |
| the same at 021a7e0, on a Xeon, 3 runs | all | 1.3–1.9 ms | 261, 720, **1,890** ms |
| the same on an EPYC | all | 1.2–2.1 ms | 214, 243, 364 ms |
| at 8dfa85b, on an EPYC; no change was aimed at it | all | 3.5–7.0 ms | 38, 17, 10 ms |
| at a87bf1b | all | 2.9–4.9 ms | 33, 24, 9 ms |
| `deep`: 100 at 2M msg/s, 3 runs | all | 7.2–7.3 ms | 51–63 ms |
| `prompt`: 20 at 2M msg/s, 6 runs | all | 1.5–9.5 ms | 1.11–1.19 times that |

All are on default settings, and no subscriber fell behind. `wide` and `deep` make 200M
deliveries a second and fill the machine, so [threads stop spinning](spinning-on-a-full-host.md). The 21 threads
of `wide` have little to spare: one that runs slowly for a while takes long to make it up. The journal has the runs on a
Xeon that was shared with other work, which are worse.

Three more rounds, at 16f95a0, ran on an EPYC whose host was overbooked: the machine's cores waited 147, 502 and 63 s in all
for the host's, against 3 to 6 s in a quiet round. There the build from before these changes fell short of 2M msg/s even with
four subscribers, in two runs of three. Every subscriber still got every message.

| case | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| `storm-relays`: slowest repair; delivery p99 | 28 ms; 2.1 s | 85 ms; 4.4 s; **an election** | 42 ms; 2.1 s |
| `wide`: delivery p99 | 19 ms | 170 ms | 74 ms |
| `deep`: rate; delivery p99 | **1.26M**; 2.1 s | **1.52M**; 1.8 s; 5 fell behind | **1.90M**; 0.5 s |
| `prompt`: delivery p99 over acknowledgment p99 | 1.11 | 1.00, at **1.25M** | 1.21 |

### On separate machines

28 virtual machines of 4 cores: 3 nodes, the publishers (40 gateways on 2 sockets), 4 relays that read from the nodes,
and 20 hosts, each with a relay under those and 100 subscribers on its shared memory. Every host lost 0.5% of what it
sent. The links were tunnels that use the hosts' own cores, and their speed varies. In each run one of the 4 relays was
killed, and then the leader.

    kestrel bench --cluster F --subscribers-only --subscribers 100 --via auto --rate R --gateways 40 --seconds 90   # each host
    kestrel bench --cluster F --rate R --gateways 40 --sockets 2 --subscribers 1 --via udp --seconds 20            # then once

| rate | messages | subscribers with the publishers' hash | longest gap | acknowledgment p99 |
|--:|--:|--:|--:|--:|
| 200k | 4,438,571 | 2,000 | 127 ms | 130 ms |
| 300k | 6,657,072 | 2,000 | 131 ms | 0.76 s |
| 400k, of which 352k were sequenced in time | 8,881,655 | 2,000 | 131 ms | 4.3 s |
| 400k again: 264k | 8,880,688 | **700** | **7.3 s** | **10 s** |

These runs are from 90cb317. The links carry 300k msg/s with nothing to spare, and not 400k. In the last run the majority
needed a follower that was catching up over a crowded link. Twelve hosts took the silence for the end of the run, and one
was still replaying when its time was up. No subscriber saw a gap or a wrong byte.
[The journal](leaving-a-relay.md) has more runs, what was changed since, and what is left.

The same on other machines, since a node's trailing subscribers [share one allowance](one-allowance.md). Nobody
was lapped in these runs, so the better figures at 400k may be the machines'. The p99 includes the fail-over.

| rate | messages | subscribers with the publishers' hash | longest gap | acknowledgment p99 |
|--:|--:|--:|--:|--:|
| 300k | 6,663,342 | **1,900** | 169 ms | 0.53 s |
| 400k | 8,873,107 | 2,000 | 162 ms | 0.33 s |
| 300k, with the fix below | 6,657,307 | 2,000 | 141 ms | 0.16 s |
| 400k, likewise | 8,881,661 | 2,000 | 139 ms | 0.23 s |

In the first, one host's relay was throttled for its repairs and stood still for over 5 s, which its subscribers took for
the end. The fix is in the same journal entry. No rate above 400k was tried.

With the nodes' links capped at 400 Mbit/s and 100k msg/s, 300 subscribers that were lapped at once raised the publishers'
p99 from 9.5 ms to 21 ms, and to 38 ms with 0.5% loss. Without the allowance it was 5 s. On another set of machines it was 153 ms
with them lapped and without, from one gap of 0.2 s that is not explained.

## Figures that later runs replaced

Before [the cheaper tick](cost-of-a-delivery.md) and [a relay's threads](sharing-a-datagrams-digest.md), the manual gave 35 to 50 ns for a delivery, and a delivery p99 of 9 to 33 ms for `wide` and 51 to 63 ms for `deep`.
Those came from a much earlier build. Just before those changes, the same cases had 1.6 s and 4.4 s. Whether the machine or the build made that difference was not traced.
