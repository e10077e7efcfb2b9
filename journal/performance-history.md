# Performance, build by build

Every round of measurements of publishing, newest first. [docs/performance.md](../docs/internals/performance.md) has the present figures, and [a later entry](measuring-the-release.md) has the runs behind them.

The peak is 2M messages a second of 120 bytes, from 400 gateways on 400 UDP sockets (Zipf, Poisson, open loop), with a
1,500-byte MTU, real syncs, keys and sealing on, 4 subscribers, and every answer checked. Latency runs from when a
message was due to its acknowledgment.

**Conditions,** up to a87bf1b. One otherwise idle 32-core VM (AMD EPYC, unless it says Xeon) on 2027-01-04 and 05, with every node on one virtual disk and all
traffic on loopback. The yardsticks are in [bench/yardsticks](../bench/yardsticks): the *floor* is the same traffic with no
protocol at all, and *Aeron* is a tuned Aeron Cluster with syncs on. Only ratios within a sitting mean anything. No run
had a violation, or a message refused or unacknowledged. To repeat all of it, three times:

    JAVA_HOME=/path/to/jdk-25 bench/table        # or name cases: bench/table peak freeze
    ./kestrel bench --rate 2000000 --fault 10s:kill-leader --report run.html    # percentile curve and timeline

## File format 2 against 6fb37ca6

Fixes once halved the highest rate unnoticed, so these were timed twice: halfway (d6c58a4b), and after the new layout (e8119bb3). Each sitting is three
alternating rounds on a 32-core virtual machine, on 2027-01-08. The runs were `./kestrel bench` with `--rate 2000000 --seconds 5`; with `--rate 4000000 --seconds 4
--warmup 7s` on tmpfs; and with `--rate 2000000 --seconds 4 --fault 2s:kill-leader`. None had a violation or an unanswered message.

| | 6fb37ca6 | d6c58a4b | 6fb37ca6 again | e8119bb3 |
|---|---|---|---|---|
| seconds that the cores waited for their host | 4; 2; 0 | 14; 0; 0 | 480; 66; 14 | 130; 59; 40 |
| peak: p50, ms | 1.66; 1.79; 1.35 | 1.68; 1.30; 1.39 | 24; 2.3; 1.6 | 68; 9.4; 1.7 |
| peak: p99, ms | 3.7; 4.8; 2.7 | 5.1; 2.7; **63** | 667; 32; 3.3 | **2,586**; 271; 6.5 |
| held of 4M a second | 1.68M; 2.47M; 2.93M | 2.65M; 2.89M; 2.88M | 1.07M; 2.26M; 2.19M | 1.94M; 2.33M; 2.16M |
| leader killed: longest wait, ms | 100; 149; 94 | 238; 107; 125 | 4,245; 157; 141 | 146; 172; 298 |

The highest rate has not fallen. The second sitting's host was far too busy to judge the tail, but the new code's p99 at peak was the worse in five pairs of six.
So the peak alone was run six more times, at 3d87ba58. The host was busy in the first two rounds, and quiet in the rest.

| ms | 6fb37ca6 | 3d87ba58 |
|---|---|---|
| p50 | 7.63; 1.47; 1.39; 1.32; 1.45; 1.39 | 4.77; 2.47; 1.46; 1.40; 1.57; 1.51 |
| p99 | 65; 3.2; 2.9; 99; 3.1; 4.6 | 60; 13; 3.0; 3.4; 3.5; 14 |

On the quiet host the median is 5 to 9% higher in every pair. That is not traced; the candidates are the datagram's 8 more bytes, and the leader's
second reading of a clock for each batch. Both builds' p99 jumps tenfold or more from run to run, so a change of its size would not show there.

## Independent measurements of 6fb37ca6

2027-01-08, on 32-core virtual machines (EPYC) that ran nothing else, with all nodes on one disk and loopback. Each table is one sitting of three alternating rounds.
Cells are p50 / p99 in ms, with rounds separated by semicolons. Flags are `./kestrel bench`'s, at `--rate 2000000` unless stated, for 3 to 8 s after the warm-up. No run had a violation or an unanswered message.

### Against the floor, the saved baseline and Aeron

| | rounds |
|---|---|
| the floor, disk | 0.61 / 0.99; 0.65 / 1.03; 0.65 / 2.2 |
| **6fb37ca6** | 1.97 / **570**; 1.75 / 7.4; 1.79 / 5.5. Delivery p99 598; 250; 6.3 |
| the baseline, ca1a275 | 9.2 / 2,359; 5.6 / 918; 8.7 / 3,167 |
| 6fb37ca6, `--sockets 2` | 1.21 / 3.1; 0.95 / 2.0; 1.04 / 2.4 |
| Aeron 1.47.4 with syncs, shared streams | held 1.02M; 1.58M; 0.98M of the 2M |
| the same, 400 sessions | held 98k; 93k; 75k of 300k |
| the floor, tmpfs | 0.29 / 0.55; 0.20 / 0.53; 0.22 / 0.55 |
| 6fb37ca6, tmpfs | 0.87 / 4.1; 1.11 / 7.7; 0.57 / 1.9 |

### Against 8b953cb, on tmpfs

| | 8b953cb | 6fb37ca6 |
|---|---|---|
| `--warmup 14s` | 0.45 / 1.4; 0.33 / 1.1; 0.40 / 1.4 | 0.74 / 2.4; 0.72 / 1.7; 0.75 / 2.2 |
| and `--publish-via shm` | 0.095 / 0.89; 0.070 / 0.77; 0.121 / 0.73 | 0.53 / 1.1; 0.44 / 1.0; 0.68 / 2.1 |
| `--rate 4000000 --warmup 7s`: sequenced | 3.98M; 3.90M; 4.00M, with p99s of 25 to 378 | 2.11M; 2.47M; 2.13M |

A study of the roofline had better figures for 6fb37ca6 on tmpfs: a p50 of 0.26, 0.09 on shared memory, and 3.9M. Those were single runs of a few seconds on another machine, with spinning forced on and a
`disk_budget` of 768 MiB. The difference is not traced; `RunQueue` stopping the spinning is the first thing to try.

### Other loads, against 9013643

The host was noisy: its cores waited 33 to 207 s in a round. The three overloads were on tmpfs with warm-ups of 3 to 5 s.

| | 9013643 | 6fb37ca6 |
|---|---|---|
| disk | 2.9 / 3,114; 1.7 / 9.1; 0.89 / 1.9 | 2.6 / 186; 1.5 / 3.1; 1.8 / 9.0 |
| its delivery p99 | 3,114; 10; 1.9 | 191; 58; 126 |
| `--rate 6000000`: sequenced | 2.19M; 2.08M; 2.51M | 2.29M; 2.42M; 2.31M |
| `--rate 10000000 --sockets 8` | 3.09M; 3.40M; 3.90M | 2.80M; 3.04M; 3.34M |
| `--gateways 4000` | 1.14M; 1.58M; 1.11M | 1.32M; 1.54M; 1.26M |
| `--rate 100000 --subscribers 200 --via udp --relays 4`: delivery p99 | 2,311; 1,658; 1,355 | 2,269; 1,087; 2,378 |
| `--rate 100000`, on 9.1 to 9.3 of the leader's cores | 0.66 / 5.4; 0.61 / 2.0; 0.88 / 5.9 | 0.76 / 1.5; 0.68 / 1.3; 0.93 / 4.3 |
| `--fault 2s:kill-leader`: gap, longest wait | 44, 146; 40, 277; 45, 214 | 41, 136; 38, 107; 44, 196 |

So the highest rate had fallen by 9013643, before the bug fixes.

## At a87bf1b

This and all below predate the fixes of bugs since 9013643. [They cost some speed at peak](checks-of-the-fixes.md#speed).

Three rounds on one EPYC. Latencies are p50 / p99 in µs. Its cores waited 41, 62 and 51 s for the host's in the three rounds, so none was quiet.

| case | run 1 | run 2 | run 3 | against the aim |
|---|---|---|---|---|
| peak, 60 s | 735 / 2,345 | 756 / 3,670 | 662 / 1,614 | 1.06x and 1.93x in the first, aims 1.5x and 2x; p50 is 1.27x in the second |
| the floor | 693 / 1,214 | 595 / 10,035 | 679 / 1,701 | the other ratios are near or below 1x, which is only noise |
| as a venue: keys, sealing, off-loading; 20 s | 662 / 2,128 | 893 / 4,862 | 876 / 4,354 | 117 to 191 MiB not yet off-loaded at the end |
| 4M msg/s on tmpfs | 349 / 1,191 | 469 / 1,650 | 316 / 1,032 | rate held; p99 under 10 ms |

At peak p99.9 was 29, 6.6 and 18 ms, and the floor's 2.0, 32 and 3.0. The leader uses 9.5 cores and a follower 1.6.

| at peak | longest gap, ms (aim: median 50, worst 100) | back to normal, ms (aim 500) |
|---|---|---|
| leader killed, 6 times | 36 to 38 | 100 |
| leader frozen for 300 ms, 12 times | 35 to 38 | 100 |
| leader cut off for 300 ms, 12 times | 35 to 40 | 100 to 200; **once 1,400** |
| leader killed and restarted, every 8 s, 12 times | 35 to 40 | 100 |

We did not trace the slow recovery. Alternating with 8dfa85b (`./kestrel bench --rate 2000000 --warmup 9s --seconds 15`), the p99 was 1,311, 1,437 and 1,314 against its 1,498, 1,984 and 1,505,
so [bounding the lanes' queues](queues-bounded-in-time.md) cost nothing that shows.

## At 8dfa85b

Three rounds on one EPYC. Latencies are p50 / p99 in µs. Its cores waited 22, 110 and 108 s for the host's in the three rounds, so the last two are noisy, and so is their floor.

| case | run 1 | run 2 | run 3 | against the aim |
|---|---|---|---|---|
| peak, 60 s | 604 / 1,602 | 656 / 2,339 | 671 / 2,986 | 1.17x and 1.72x in the quiet run, aims 1.5x and 2x |
| the floor | 517 / 932 | 744 / 3,948 | 736 / 2,940 | the others are near or below 1x, which is only noise |
| as a venue: keys, sealing, off-loading; 20 s | 549 / 1,585 | 901 / 4,395 | 766 / 5,407 | 115 to 133 MiB not yet off-loaded at the end |
| 4M msg/s on tmpfs | 357 / 1,055 | 516 / **29,999** | 454 / 1,610 | rate held; p99 under 10 ms in two |

At peak p99.9 was 41, 36 and 5.5 ms, and the floor's 1.6, 6.6 and 5.3. The leader uses 9.5 cores and a follower 1.6.

| at peak | longest gap, ms (aim: median 50, worst 100) | back to normal, ms (aim 500) |
|---|---|---|
| leader killed, 6 times | 36 to 39 | 100 to 200 |
| leader frozen for 300 ms, 12 times | 35 to 43 | 100; **once 800, and once 3,800** |
| leader cut off for 300 ms, 12 times | 35 to 38 | 100 to 200 |
| leader killed and restarted, every 8 s, 12 times | 34 to 40 | 100 to 200; **once 3,900, and once 4,600** |

We did not trace the four slow recoveries.

## At 021a7e0

Three rounds on each of two machines. Latencies are p50 / p99 in µs. To repeat a round:

    bench/table peak venue 4M-tmpfs kill freeze cut-off kill-again

| case | machine | run 1 | run 2 | run 3 | medians, against the aim |
|---|---|---|---|---|---|
| peak, 60 s | EPYC | 517 / 1,048 | 471 / 945 | 515 / 1,016 | 1.14x and 1.49x, aims 1.5x and 2x |
| the floor | | 452 / 680 | 451 / 2,722 | 443 / 653 | |
| peak, 60 s | Xeon | 838 / 3,414 | 806 / 2,335 | 796 / 2,159 | 1.30x and 1.66x |
| the floor | | 618 / 3,285 | 470 / 824 | 669 / 1,406 | the second run alone is **1.71x and 2.83x** |
| as a venue: keys, sealing, off-loading; 20 s | EPYC | 517 / 1,364 | 503 / 1,583 | 542 / 1,370 | 133 to 198 MiB not yet off-loaded at the end |
| | Xeon | 808 / 2,880 | 720 / 2,794 | 662 / 1,867 | 129 to 328 MiB |
| 4M msg/s on tmpfs | EPYC | 312 / 876 | 311 / 890 | 285 / 1,021 | held, p99 under 10 ms |
| | Xeon | 422 / 1,786 | 383 / 1,061 | 450 / 1,188 | the same |

At peak on the EPYC, p99.9 was 38, 2.0 and 33 ms, and the floor's 1.5, 24 and 1.0. The leader uses 9.5 cores and a follower 1.5 to 1.6.
The 4M case missed its aim at 67dfc4d, below. No change since was aimed at it, so take the difference for the host's. Hosts do differ: an hour before its rounds, in three
alternating runs of 15 s, the Xeon gave 67dfc4d a p50 of 1.3 to 1.4 ms and a p99 of 4.6 to 9.0, and aa8ac65 1.3 to 1.6 and 4.0 to 5.1.

| at peak | machine | longest gap, ms (aim: median 50, worst 100) | back to normal, ms (aim 500) |
|---|---|---|---|
| leader killed, 6 times | EPYC | 34 to 37 | 100 |
| | Xeon | 36 to 37 | 100 |
| leader frozen for 300 ms, 12 times | EPYC | 34 to 38; once 67 | 100; **once not by the end** |
| | Xeon | 35 to 38 | 100 |
| leader cut off for 300 ms, 12 times | EPYC | 34 to 42; **once 102** | 100 to 200; **twice not by the end** |
| | Xeon | 34 to 37 | 100 |
| leader killed and restarted, every 8 s, 12 times | EPYC | 34 to 37 | 100 to 400; **once 3,700, and once not by the end** |
| | Xeon | 34 to 36 | 100 to 200 |

All that is bold there came in three consecutive runs of the first round, which sequenced 1.92 to 1.98M msg/s with a p99 of 1.0 to 2.1 s. The disk was not sampled then, but we take it for
[a fall of the disk](returning-at-peak.md#a-fail-over-while-the-disk-has-fallen), which gives the same signs on purpose, and gaps of up to 149 ms. In 32 further trials on a steady disk the gaps were 34 to 39 ms.

## At 67dfc4d

Three rounds on one machine. Latencies are p50 / p99 in µs. The first run at peak was on a noisy host: its cores waited 61 s for the host's,
against 0.5 to 3 s in the others.

| case | run 1 | run 2 | run 3 | medians, against the aim |
|---|---|---|---|---|
| peak, 60 s | **1,767 / 15,680** | 867 / 1,772 | 969 / 1,844 | 1.47x and 1.64x, aims 1.5x and 2x |
| the floor | 838 / 2,402 | 657 / 1,125 | 618 / 999 | run by run, p50 is **2.11x**, 1.32x, **1.57x** |
| as a venue: keys, sealing, off-loading; 20 s | 1,377 / 4,272 | 1,035 / 2,140 | 1,055 / 2,175 | kept up; the uploader takes 3 to 4 cores |
| 4M msg/s on tmpfs | 1,845 / 9,560 | 1,157 / 62,226 | 1,125 / 42,369 | rate held; **missed**: p99 42 ms, aim 10 ([profile](session-share.md)) |

| at peak | longest gap, ms (aim: median 50, worst 100) | back to normal, ms (aim 500) |
|---|---|---|
| leader killed, 12 times | median 39, from 36 to 48 | 100 to 200 |
| leader frozen for 300 ms, 12 times | median 39, from 36 to 43 | 100 to 200 |
| leader cut off for 300 ms, 12 times | median 39, from 36 to 45 | 100 to 400 |
| leader killed and restarted, every 8 s, 12 times | median 41, from 36 to 44 | 200 to 400 |

The leader uses 9.1 to 9.5 cores and a follower 1.6.

## The whole table, at ed35445

Three rounds on one machine. Latencies are p50 / p99 in µs. The first round of the upper table was on a noisy host: its cores waited
34 s for the host's, against 1 to 10 s in the others.

| case | run 1 | run 2 | run 3 | medians, against the aim |
|---|---|---|---|---|
| peak, 60 s | 1,328 / **6,238** | 1,040 / 2,042 | 1,039 / 1,971 | 1.49x and 1.76x, aims 1.5x and 2x |
| the floor | 755 / 1,170 | 629 / 1,058 | 697 / 1,157 | run by run, p50 is 1.76x, 1.65x, 1.49x |
| first fill | 1,260 / 2,318 | 1,349 / 2,410 | 1,258 / 2,478 | p99 1.57x, aim 2x |
| the floor, `fallocated` | 972 / 1,538 | 1,047 / 1,589 | 968 / 1,477 | |
| 100k msg/s | 494 / 914 | 485 / 876 | 481 / 848 | p50 1.09x, aim 1.25x |
| the floor | 452 / 729 | 415 / 680 | 446 / 731 | |
| 100k msg/s on tmpfs | 47 / 326 | 46 / 113 | 49 / 107 | 1.24x and 1.35x, aim 1.5x |
| the floor | 35 / 72 | 38 / 84 | 46 / 84 | |
| 3M msg/s | 1,522 / 3,084 | 1,459 / 2,673 | 1,661 / 3,277 | held, p99 under 10 ms |
| 4M msg/s on tmpfs | 1,216 / 513,278, at 3.97M | 1,243 / 17,711 | 1,477 / 116,392 | **missed**: p99 116 ms, aim 10 ([profile](session-share.md)) |

| case | run 1 | run 2 | run 3 | medians, against the aim |
|---|---|---|---|---|
| as a venue: keys, sealing, off-loading; 20 s | 1,078 / 2,265 | 1,147 / 2,382 | 1,388 / 3,346 | kept up; the uploader takes 3.2 cores |
| 5 nodes | 1,810 / 8,172 | 2,022 / 3,832 | 1,984 / 3,682 | rate held |
| 2 sockets | 566 / 1,228 | 647 / 1,377 | 606 / 1,449 | in the run that Aeron held: 0.33x and 0.32x, aim 0.75x |
| Aeron, MTU 32,768 | held 1.09M | held 1.87M | 1,831 / 4,530 | |
| 10M msg/s for 20 ms | 1,272 / 23,101 | 1,358 / 26,772 | 1,278 / 15,876 | drained, nothing refused |
| 0.1% loss, 100 µs delay | 1,368 / 2,222 | 1,695 / 3,236 | 1,592 / 2,730 | p99 1.08x, aim 3x |
| the delay alone | 1,437 / 2,267 | 1,552 / 2,650 | 1,581 / 2,531 | |
| a runaway gateway: the others | 1,315 / 2,566 | 1,282 / 2,984 | 1,283 / 2,394 | p99 1.24x, aim 2x |
| without it | 1,098 / 1,972 | 1,082 / 2,072 | 1,177 / 2,603 | |

| at peak | longest gap, ms (aim: median 50, worst 100) | back to normal, ms (aim 500) |
|---|---|---|
| leader killed, 12 times | median 40, from 36 to 44 | 200 |
| leader frozen for 300 ms, 12 times | median 37, from 35 to 43 | 100 to 200 |
| leader cut off for 300 ms, 12 times | median 38, from 36 to 45 | 100 to 200 |
| leader killed and restarted, every 8 s, 12 times | median 39, from 37 to 43 | 100 to 300; **once 1,600** |
| follower killed; its syncs slowed; 3 times each | 2 to 3; 3 to 4 | up to 100 |

The leader uses 9.3 to 9.5 cores and a follower 1.6. Ten minutes, once: 998 / 2,920 µs, a longest gap of 7 ms, no election and no
collection, and 993 to 1,008 MiB resident. The threads that messages pass through allocated 3 MB in all, none of it for a message.

## The peak

p50 / p99 in µs, alternating with the floor. *Waited* is how long the VM's processors waited for their host during that
run of the table: a noisy host shows there.

| sitting | run 1 | run 2 | run 3 | median over the floor's (aim 1.5x, 2x) |
|---|---|---|---|---|
| e199e00, 60 s | 1,161 / 2,679 | 1,043 / 1,921 | 1,121 / 2,183 | 1.46x, 1.78x |
| the floor | 770 / 1,226 | 717 / 1,133 | 824 / 1,280 | |
| waited | 4.6 s | 0.4 s | 0.7 s | |
| fb2b640, 60 s | **held 1.87M** | 1,418 / 5,616 | 922 / 1,760 | **1.69x, 2.5x**; in the quiet run 1.32x, 1.65x |
| the floor | 2,585 / 89,930 | 841 / 2,212 | 696 / 1,066 | |
| waited | 876 s | 60 s | 0.7 s | |
| the baseline (ca1a275), 10 s | held 1.80M | held 1.88M | 1,387 / 9,888 | in the quiet run, 1.5x and 5.6x ours |
| d17a48b, 10 s | 1,019 / 2,306 | 1,065 / 1,930 | 1,047 / 2,024 | 1.45x, 1.74x |
| the floor | 738 / 1,231 | 675 / 1,097 | 722 / 1,164 | |
| waited | 1.5 s | 0.5 s | 0.6 s | |

![The percentiles of a quiet run of 20 s at peak](charts/peak-curve.svg)

At peak the leader uses 9.5 cores and a follower 1.6 (aims 10 and 3).

**Ten minutes** (`bench/table ten-minutes`, fb2b640, one run): 957 / 1,869 µs, a longest gap of 7 ms, no election, and no
collection on any node. Each grew from 881–889 to 891–897 MiB resident. Nothing is allocated for a message, but the threads that
messages pass through allocated 2.4 MB, nearly all when the writer opens a segment. Housekeeping's garbage means a young
collection every 20 to 30 minutes.

## Failures at peak, at fb2b640

| | longest gap, ms (aim: median 50, worst 100) | back to normal, ms (aim 500) |
|---|---|---|
| leader killed, 12 times | median 40, from 37 to 44 | 200 |
| leader frozen for 300 ms, 12 times | median 39, from 35 to 42 | 100 to 200 |
| leader cut off for 300 ms, 12 times | median 39, from 37 to 43 | 100 to 400 |
| leader killed and restarted, every 8 s, 12 times | median 39; **once 524**, on a noisy host | 200 to 400; **once 1,300** |
| leader steps down, 12 times | median 6, from 4 to 12 | up to 200; **once 700** |
| follower killed, 3 times | 3 to 4 | up to 100 |
| a follower's syncs take 50 ms longer for 5 s, 3 times | 2 to 5 | 0 |

![Latency over time, with the leader killed at 2 s](charts/kill-timeline.svg)

If the next leader dies while a restarted node is still behind, the gap lasts until that node has caught up. These nodes keep no
cold tier and feed no relay; [the audit](audit.md) has both, and its restarted node takes 6 to 9 s to be level.

## The rest of the table, at fb2b640

The same three runs, the first on a very noisy host and the second on a noisy one. Most cases are 3 to 6 seconds long.

| case | run 1 | run 2 | run 3 | medians, against the aim |
|---|---|---|---|---|
| first fill | **held 1.67M** | 1,705 / 5,210 | 1,423 / 2,335 | p99 1.7x, aim 2x |
| the floor, `fallocated` | 2,227 / 11,183 | 1,402 / 3,016 | 1,246 / 1,802 | |
| 5 nodes | **held 1.21M** | 3,035 / 11,526 | 1,242 / 2,308 | rate held |
| 2 sockets | 1,791 / 57,999 | 904 / 1,914 | 585 / 1,277 | in the run that Aeron held: 0.41x and 0.09x, aim 0.75x |
| Aeron, MTU 32,768 | held 0.67M | held 1.76M | 1,419 / 14,008 | |
| 100k msg/s | 1,315 / 10,576 | 605 / 2,245 | 453 / 861 | p50 1.24x, aim 1.25x |
| the floor | 631 / 4,197 | 487 / 794 | 401 / 683 | |
| 100k msg/s on tmpfs | 64 / 9,486 | 60 / 143 | 45 / 111 | 1.36x and 1.30x, aim 1.5x; **p99 1.59x in the quiet run** |
| the floor | 52 / 3,098 | 44 / 110 | 37 / 70 | |
| 3M msg/s | **held 2.89M** | 1,735 / 4,567 | 1,201 / 2,654 | rate held, p99 under 10 ms |
| 4M msg/s on tmpfs | **held 3.65M** | **held 3.90M** | 500 / 1,772 | **held only in the quiet run** |
| 10M msg/s for 20 ms | p99 2.2 s | 1,739 / 36,110 | 1,063 / 22,348 | drained, nothing refused |
| 0.1% loss, 100 µs delay | 2,018 / 5,861 | 1,608 / 2,988 | 1,373 / 2,159 | rate held; p99 1.3x, aim 3x |
| the delay alone | 2,060 / 6,574 | 1,495 / 2,275 | 1,282 / 1,991 | |
| a runaway gateway: the others | 2,169 / 7,864 | 1,186 / 2,705 | 1,039 / 2,083 | p99 1.3x, aim 2x |
| without it | 1,679 / 7,008 | 1,128 / 2,089 | 864 / 1,594 | |
| as a venue: with off-loading too | 2,976 / 90,964 | 1,265 / 4,735 | 934 / 1,989 | kept up |
| publishers on shared memory | 1,842 / 10,191 | 842 / 4,192 | 625 / 1,436 | no aim |
| 10 ms at peak after 3 s of silence | 7,201 / 12,239 | 7,287 / 12,354 | 5,312 / 10,527 | no aim; [a third of that with `spin=10s`](session-share.md) |

Some of them on a quiet host, at d17a48b:

| case | run 1 | run 2 | run 3 | medians |
|---|---|---|---|---|
| first fill | 1,544 / 2,869 | 1,412 / 2,576 | 1,276 / 2,578 | p99 1.4x |
| the floor, `fallocated` | 1,352 / 1,970 | 1,310 / 1,844 | 1,305 / 1,850 | |
| 2 sockets | 708 / 1,715 | 622 / 1,292 | 588 / 1,417 | 0.36x and 0.33x |
| Aeron, MTU 32,768 | held 1.68M | 1,740 / 4,313 | 1,547 / 3,039 | |
| 4M msg/s on tmpfs | 995 / 2,245 | 479 / 1,666 | 771 / 2,232 | held |

At e199e00, 4M msg/s on tmpfs was held in all three runs: 1,134 / **279,446**, 987 / 2,437 and 1,205 / 2,582. There is little in hand.

The journal has what [keys](datagram-tags.md) and [the cold tier](cold-tier.md) cost.

## On separate machines

Three nodes and a load generator on four VMs of 8 cores, with `lanes=2`, `spin=0` and `election_timeout=100ms`, one subscriber, and one run of
5 s each (d03047c). `floor/run link` gave a round trip of 1.4 ms and at most about 110 MB/s; a message needs two round trips and a sync.

| rate | sockets | p50 / p99, ms | the leader sends |
|--:|--:|---|--:|
| 20k | 400 | 4.1 / 8.5 | 5 MB/s |
| 50k | 400 | 4.5 / 8.6 | 14 MB/s |
| 100k | 400 | 15 / 294 | 27 MB/s |
| 100k | 8 | 6.7 / 19 | 27 MB/s |
| 150k | 8 | 9.8 / 96 | 41 MB/s |
| 250k | 8 | 71 / 342 | 68 MB/s |

The last column is the stream to two followers, by arithmetic. The read side is in [capacity-history.md](capacity-history.md).
