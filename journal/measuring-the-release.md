# Measuring release 0.2.0

An independent check timed the release on 2027-01-08, after the last work on speed. *New* is 6f7fc306 in the first sitting. After that it is adc10343, which took out
[the writer's wait and the pool of spare files](the-disks-tail.md). Later fixes were not timed. Beside it ran 35d6b7eb, from before that work, the previous release 6fb37ca6,
the baseline ca1a275, the floor and Aeron Cluster. [docs/performance.md](../docs/internals/performance.md) has the method and the flags.

Each sitting had a fresh 32-core EPYC virtual machine, in which 16 processes first wrote 6 GiB of memory each, for at most 45 s. The cases took turns in three rounds, the second in reverse order within each half.
Every run is listed. Times are in ms, and steal is in core-seconds over the whole run. The notes name every election, violation and unanswered message.

## First sitting: the peak and fail-over

The kills of the new build and its variant ran twice a round.

| case | build | round | steal, s | held, k/s | p50 | p99 | longest | delivery p99 | leader's cores | notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| peak, disk | new | 1 | 0.1 | 2,001 | 0.823 | 2.58 | 9.08 | 2.75 | 10.4 | |
| | | 2 | 0.1 | 2,000 | 0.774 | 2.27 | 7.91 | 2.4 | 10.25 | |
| | | 3 | 0.1 | 2,000 | 0.75 | 1.99 | 7.14 | 1.96 | 10.39 | |
| peak, disk | 35d6b7eb | 1 | 0.1 | 1,999 | 0.728 | 2.31 | 7.91 | 2.52 | 10.21 | |
| | | 2 | 0.1 | 2,001 | 0.671 | 1.78 | 5.63 | 1.88 | 10.24 | |
| | | 3 | 0.1 | 1,999 | 0.758 | 2.55 | 6.8 | 2.76 | 10.18 | |
| peak, disk | 6fb37ca6 | 1 | 0.1 | 1,999 | 1.38 | 3.01 | 7 | 3.76 | 9.45 | |
| | | 2 | 0.1 | 2,000 | 1.24 | 2.66 | 10 | 2.88 | 9.11 | |
| | | 3 | 0.1 | 1,999 | 1.53 | 1,208 | 1,364 | 1,211 | 9.19 | |
| peak, disk | ca1a275 | 1 | 0.1 | 2,000 | 1.4 | 98.8 | 237 | 101 | 7.32 | |
| | | 2 | 0 | 1,998 | 1.21 | 40.9 | 140 | 41.3 | 7.26 | |
| | | 3 | 0 | 2,000 | 1.13 | 129 | 274 | 131 | 7.27 | |
| peak, disk | floor | 1 | 0 | 2,000 | 0.494 | 0.835 | | | | |
| | | 2 | 0 | 2,000 | 0.459 | 0.766 | | | | |
| | | 3 | 0 | 2,000 | 0.544 | 0.875 | | | | |
| peak, disk | Aeron, MTU 32,768 | 1 | 0.1 | 1,536 | 1.75 | 3,366 | 3,492 | | | unanswered: 2,977,840 |
| | | 2 | 0.1 | 2,000 | 1.23 | 111 | 136 | | | |
| | | 3 | 0 | 1,550 | 1.44 | 3,284 | 3,385 | | | unanswered: 2,768,189 |
| leader killed | new with a0232f07 | 1 | 0 | 2,000 | 0.82 | 6.96 | 17.1 | 8.26 | | gap 7.2; longest delivery 19.1; elections: 1 |
| | | 2 | 0 | 1,999 | 1.04 | 11.6 | 21.9 | 12.9 | | gap 6.2; longest delivery 21.3; elections: 1 |
| | | 3 | 0.2 | 1,999 | 1.18 | 12.4 | 41.6 | 11.6 | | gap 7.5; longest delivery 41.3; elections: 1 |
| | | 4 | 0.1 | 1,998 | 1.05 | 6.11 | 21.6 | 5.47 | | gap 7.6; longest delivery 21.4; elections: 1 |
| | | 5 | 0.1 | 1,999 | 1 | 13.3 | 29.6 | 12.6 | | gap 6.6; longest delivery 27.2; elections: 1 |
| | | 6 | 0.1 | 1,999 | 1.01 | 11.2 | 26.7 | 14.8 | | gap 6.8; longest delivery 26.6; elections: 1 |
| leader killed | new | 1 | 0.1 | 1,996 | 1.16 | 11.3 | 28.5 | 11.4 | | gap 7.9; longest delivery 29.8; elections: 1 |
| | | 2 | 0.1 | 1,996 | 1.03 | 11.7 | 34.3 | 15.6 | | gap 10.8; longest delivery 33.2; elections: 1 |
| | | 3 | 0.1 | 1,999 | 1.12 | 9.25 | 21.6 | 10.3 | | gap 11.9; longest delivery 22.7; elections: 1 |
| | | 4 | 0.1 | 1,999 | 1.18 | 7.45 | 15.5 | 7.18 | | gap 6.5; longest delivery 17.8; elections: 1 |
| | | 5 | 0 | 1,997 | 0.901 | 5.74 | 22.7 | 5.37 | | gap 6.6; longest delivery 14.4; elections: 1 |
| | | 6 | 0.1 | 2,000 | 1.03 | 13 | 26.4 | 11.6 | | gap 7.2; longest delivery 26.4; elections: 1 |
| leader killed | 35d6b7eb | 1 | 0 | 1,997 | 1.08 | 13.4 | 50.3 | 96.9 | | gap 9.4; longest delivery 126; elections: 1 |
| | | 2 | 0.1 | 1,995 | 1.08 | 6.26 | 15.7 | 6.37 | | gap 7.5; longest delivery 14; elections: 1 |
| | | 3 | 0.1 | 1,999 | 1.12 | 12.5 | 22.9 | 106 | | gap 8.8; longest delivery 127; elections: 1 |
| leader killed | 6fb37ca6 | 1 | 0.1 | 1,997 | 1.72 | 163 | 205 | 162 | | gap 43.6; longest delivery 207; elections: 1 |
| | | 2 | 0.2 | 1,997 | 2.55 | 238 | 274 | 241 | | gap 42; longest delivery 284; elections: 1 |
| | | 3 | 0.2 | 1,995 | 2.01 | 75.8 | 110 | 108 | | gap 44.7; longest delivery 176; elections: 1 |
| leader killed | Aeron, MTU 8,192 | 1 | 0 | 93 | 319 | 1,598 | 1,619 | | | gap 1804.9; sent but never applied: 19,444; unanswered: 19,512; elections: 1 |
| | | 2 | 0 | 94 | 0.658 | 3.87 | 15.7 | | | gap 198.2; sent but never applied: 18,341; unanswered: 18,414; elections: 1 |
| | | 3 | 0.1 | 93 | 0.74 | 86.3 | 103 | | | gap 307; sent but never applied: 20,673; unanswered: 20,732; elections: 1 |
| leader frozen | new with a0232f07 | 1 | 0 | 2,000 | 1.17 | 22.8 | 43.4 | 24.4 | | gap 24.4; longest delivery 43.8; elections: 1 |
| | | 2 | 0.2 | 1,999 | 1.18 | 12.1 | 34.8 | 12.2 | | gap 19.9; longest delivery 31.4; elections: 1 |
| | | 3 | 0.1 | 1,999 | 1.18 | 21.8 | 38 | 21.4 | | gap 25.3; longest delivery 36.5; elections: 1 |
| leader frozen | new | 1 | 0 | 1,998 | 1.08 | 24.2 | 42.5 | 24.8 | | gap 20.1; longest delivery 41; elections: 1 |
| | | 2 | 0.1 | 1,995 | 1.15 | 16.4 | 38.4 | 17.5 | | gap 25.2; longest delivery 36.1; elections: 1 |
| | | 3 | 0 | 1,999 | 1.06 | 13.9 | 35.7 | 13.4 | | gap 22.1; longest delivery 31.5; elections: 1 |
| leader frozen | 35d6b7eb | 1 | 0 | 2,000 | 1.1 | 11.5 | 38.1 | 124 | | gap 20.9; longest delivery 158; elections: 1 |
| | | 2 | 0.4 | 1,997 | 1.31 | 13 | 33.9 | 64 | | gap 19.1; longest delivery 129; elections: 1 |
| | | 3 | 0.1 | 1,999 | 1.18 | 23.6 | 42.5 | 53.6 | | gap 24.9; longest delivery 126; elections: 1 |
| `step-down` | new | 1 | 0 | 1,996 | 1.19 | 13.7 | 32.3 | 12.7 | | gap 7.2; longest delivery 32.2; elections: 1 |
| | | 2 | 0.2 | 1,998 | 1.23 | 13.2 | 33.9 | 12.5 | | gap 9.2; longest delivery 33.2; elections: 1 |
| | | 3 | 0 | 1,998 | 1.15 | 12.4 | 30.6 | 11 | | gap 6; longest delivery 30.4; elections: 1 |
| `step-down` | 35d6b7eb | 1 | 0 | 1,999 | 0.927 | 26.2 | 44.5 | 26 | | gap 13.8; longest delivery 44; elections: 1 |
| | | 2 | 0.1 | 1,999 | 1.17 | 11.3 | 32.3 | 10.1 | | gap 8; longest delivery 32.2; elections: 1 |
| | | 3 | 0 | 1,998 | 1.25 | 28.9 | 72.7 | 26.3 | | gap 9.6; longest delivery 72.4; elections: 1 |

- **The last work did not move the peak on disk.** The medians are 0.77 / 2.3 against 35d6b7eb's 0.73 / 2.3. The longest wait was longer in all three rounds, by 0.3 to 2.3 ms.
- **Subscribers now wait no longer than publishers at a fault.** With a killed or frozen leader, their longest delivery fell from a median of 126 to 129 ms to one of 25 to 36.
- **Publishers' longest wait at a kill or a freeze did not move.** At `step-down` it fell from 45 to 32 ms. The gap is only 7 to 8 ms at a kill or `step-down`, so most of the wait comes after the new leader first answers.
- **Moving lanes off shared cores (a0232f07) gains nothing by itself:** the longest wait was 24 ms against 25 at a kill, and 38 against 38 at a freeze.
- **Aeron** ran the peak only with an MTU of 32,768, its best in earlier trials with one session.

## Second sitting: the curve, fresh files and tmpfs

Aeron ran its three rates in turn on one cluster. The floor's 200 means 200 or more.

| case | build | round | steal, s | held, k/s | p50 | p99 | longest | delivery p99 | leader's cores | notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 100k, disk | new | 1 | 0.1 | 100 | 0.717 | 1.65 | 7.28 | 1.58 | 5.21 | |
| | | 2 | 0 | 100 | 0.704 | 1.5 | 6.8 | 1.46 | 5.11 | |
| | | 3 | 0 | 100 | 0.624 | 1.24 | 7.6 | 1.18 | 5.12 | |
| 100k, disk | 6fb37ca6 | 1 | 0.1 | 100 | 0.753 | 1.57 | 4.38 | 1.61 | 9.7 | |
| | | 2 | 0 | 100 | 0.707 | 1.5 | 4.83 | 1.51 | 9.01 | |
| | | 3 | 0 | 100 | 0.616 | 1.22 | 4.54 | 1.22 | 9.05 | |
| 100k, disk | floor | 1 | 0 | 100 | 0.396 | 0.722 | | | | |
| | | 2 | 0 | 100 | 0.307 | 0.592 | | | | |
| | | 3 | 0 | 100 | 0.299 | 0.54 | | | | |
| 100k, disk | Aeron, MTU 32,768 | 1 | 0.1 | 100 | 0.778 | 1.13 | 4.49 | | | |
| | | 2 | 0.1 | 100 | 0.665 | 0.987 | 1.88 | | | |
| | | 3 | 0 | 100 | 0.65 | 1.05 | 6.15 | | | |
| 1M, disk | new | 1 | 0.9 | 1,000 | 1.13 | 4.09 | 7.52 | 4.24 | 9.95 | |
| | | 2 | 0 | 1,000 | 0.724 | 1.45 | 2.88 | 1.46 | 9.6 | |
| | | 3 | 0 | 1,001 | 0.734 | 1.82 | 6.44 | 1.93 | 9.5 | |
| 1M, disk | 6fb37ca6 | 1 | 0.1 | 999 | 1.37 | 3.2 | 6.64 | 2.82 | 9.02 | |
| | | 2 | 0 | 1,000 | 1.22 | 2.22 | 5.96 | 2.31 | 9.5 | |
| | | 3 | 0 | 999 | 1.2 | 2.01 | 5.23 | 2.19 | 9.72 | |
| 1M, disk | floor | 1 | 0 | 1,000 | 0.493 | 0.858 | | | | |
| | | 2 | 0 | 1,000 | 0.418 | 0.659 | | | | |
| | | 3 | 0 | 1,000 | 0.435 | 0.694 | | | | |
| 1M, disk | Aeron, MTU 32,768 | 1 | 0.1 | 1,000 | 1.1 | 1.8 | 3.7 | | | |
| | | 2 | 0.1 | 1,000 | 0.99 | 1.53 | 3.31 | | | |
| | | 3 | 0 | 1,000 | 0.845 | 1.58 | 3.8 | | | |
| peak, tmpfs | new | 1 | 0.2 | 2,000 | 0.335 | 1.18 | 5.4 | 0.911 | 10.44 | |
| | | 2 | 0 | 2,001 | 0.209 | 0.821 | 5.37 | 0.713 | 10.48 | |
| | | 3 | 0.1 | 1,998 | 0.245 | 0.883 | 3.4 | 0.725 | 10.6 | |
| peak, tmpfs | floor | 1 | 0 | 2,000 | 0.181 | 0.501 | | | | |
| | | 2 | 0 | 2,000 | 0.11 | 0.27 | | | | |
| | | 3 | 0 | 2,000 | 0.114 | 0.257 | | | | |
| shared memory | new | 1 | 0.1 | 2,000 | 0.103 | 0.262 | 4.05 | 0.349 | 10.81 | |
| | | 2 | 0 | 2,000 | 0.0837 | 0.299 | 4.23 | 0.456 | 10.6 | |
| | | 3 | 0 | 1,999 | 0.0724 | 0.301 | 8.2 | 0.402 | 9.9 | |
| 500k, disk | Aeron, MTU 32,768 | 1 | 0.1 | 500 | 1.04 | 1.63 | 2.62 | | | |
| | | 2 | 0.1 | 500 | 0.794 | 1.17 | 2.64 | | | |
| | | 3 | 0 | 500 | 0.733 | 1.1 | 2.22 | | | |
| peak, disk | new | 1 | 0.1 | 2,000 | 0.904 | 2.77 | 7.39 | 2.88 | 10.46 | |
| | | 2 | 0.1 | 2,000 | 0.727 | 2.49 | 153 | 2.64 | 10.33 | |
| | | 3 | 0.1 | 2,000 | 0.753 | 2.29 | 11.2 | 2.37 | 10.05 | |
| peak, disk | floor | 1 | 0 | 2,000 | 0.586 | 0.917 | | | | |
| | | 2 | 0 | 2,000 | 0.466 | 0.846 | | | | |
| | | 3 | 0 | 2,000 | 0.493 | 0.827 | | | | |
| 3M, disk | new | 1 | 0.1 | 2,999 | 1.12 | 4.47 | 13.2 | 4.42 | 10.79 | |
| | | 2 | 0 | 2,997 | 0.97 | 3.89 | 8.36 | 4.21 | 10.64 | |
| | | 3 | 0 | 2,999 | 0.868 | 3.1 | 8.78 | 3.42 | 10.79 | |
| 3M, disk | floor | 1 | 0 | 3,001 | 0.8 | 5.84 | | | | |
| | | 2 | 0 | 3,001 | 0.552 | 1.1 | | | | |
| | | 3 | 0 | 3,001 | 0.635 | 1.73 | | | | |
| 4M, disk | new | 1 | 0.1 | 3,996 | 1.4 | 5.34 | 13.1 | 5.71 | 10.87 | |
| | | 2 | 0 | 3,997 | 1.02 | 3.09 | 8.22 | 2.99 | 10.61 | |
| | | 3 | 0 | 3,997 | 1.17 | 5.44 | 14.5 | 5.57 | 10.83 | |
| 4M, disk | floor | 1 | 0 | 4,000 | 0.931 | 3.34 | | | | |
| | | 2 | 0 | 4,000 | 0.968 | 200 | | | | |
| | | 3 | 0 | 4,000 | 0.802 | 200 | | | | packets lost: 3,381 |
| fresh files | new | 1 | 0.1 | 1,999 | 1.27 | 3.61 | 9.95 | 3.8 | 10.29 | |
| | | 2 | 0.1 | 2,000 | 1.13 | 3.18 | 13.7 | 3.21 | 10.17 | |
| | | 3 | 0.1 | 2,000 | 1.16 | 3.21 | 8.47 | 3.41 | 10.43 | |
| fresh files | floor | 1 | 0 | 2,000 | 0.965 | 1.69 | | | | |
| | | 2 | 0 | 2,000 | 0.966 | 1.42 | | | | |
| | | 3 | 1.8 | 2,000 | 1.43 | 4.43 | | | | |

| the ratio of medians to the floor's | aim: p50, p99 | measured |
|---|---|---|
| disk | 1.25x, 1.5x | 1.53x, 2.94x |
| fresh files | none, 2x | 1.20x, 1.90x |
| tmpfs | 1.25x, 2x | 2.15x, 3.27x |
| shared memory | 0.4x, 0.5x | 0.73x, 1.11x |

- **Taking out the writer's wait and the pool changed nothing that shows:** 0.75 / 2.5 without them and 0.77 / 2.3 with them, with ranges that overlap and equal floors.
- **The disk is the bottleneck.** At peak, `write` and `write_wait` took 444 to 540 µs of the median and 1,449 to 2,106 of the p99. On tmpfs the largest stage of the median is `inbound`, at 86 to 120 µs.
- **One run at peak had a wait of 153 ms,** with no steal and no election. Its logs were not kept.
- **At 100k the longest wait grew** in all rounds, from 4.4 to 4.8 ms in 6fb37ca6 to 6.8 to 7.6. The leader's cores fell from 9.1 to 5.1, at the same p50 and p99.

## Third sitting: 5M on tmpfs

| case | build | round | steal, s | held, k/s | p50 | p99 | longest | delivery p99 | leader's cores | notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 5M for 60 s | new | 1 | 11.4 | 5,000 | 1.46 | 4.37 | 108 | 5.74 | 11.01 | |
| | | 2 | 2.3 | 4,999 | 1.28 | 3.11 | 61 | 2.47 | 11.07 | |
| | | 3 | 1.3 | 5,000 | 1.27 | 4.47 | 46.5 | 3.98 | 11.04 | |
| peak, tmpfs | floor | 1 | 0 | 2,000 | 0.213 | 0.516 | | | | |
| | | 2 | 0 | 2,000 | 0.183 | 0.476 | | | | |
| | | 3 | 0 | 2,000 | 0.135 | 0.464 | | | | |

With memory touched first, 5M held for a minute in every run. Its median p99 is 9.2 times the floor's at 2M, where the aim is 6.

## What was not measured

Time ran out for 8M from 8 sockets, 35d6b7eb at 5M, Kestrel at 500k, the rivals above 2M, five nodes, six busy cores, a distant gateway, and a service.

## The last build

88416957 has the last fix of the product. It alternated with 35d6b7eb in one quiet sitting, with `--warmup 6s --seconds 3`, after 16 GB of tmpfs had been touched. No run had a violation or an unanswered message.

| case | 35d6b7eb | 88416957 |
|---|---|---|
| leader killed at peak on disk: the gap, ms | 10.8, 8.4, 9.7 | 7.3, 11.6, 6.9 |
| its longest wait for an acknowledgment, ms | 37, 31, 44 | 17, 27, 17 |
| its longest wait for a delivery, ms | 133, 125, 43 | 15, 27, 17 |
| the rate held on tmpfs when 8 sockets offer 8M | 5.9M, 6.2M, 7.7M | **5.2M, 6.1M, 6.4M** |

The new build held less of the overload in each round, though the ranges overlap. In two rounds the old one had shed subscribers, whose messages expired, and the new one kept them all. We did not trace whether that explains it.

## Figures that left the manual

[An earlier entry](measuring-headroom.md) has the runs of 23586520, dccab272 and e96974e5, which include two of 14 minutes. The manual also gave these ranges over three runs of still earlier builds.
In a run marked †, the host withheld more than one core-second.

| case | further flags | result |
|---|---|---|
| peak, on fresh files | `--set disk_budget=8GiB --warmup 4s` | 1.3 to 1.7 † / 2.9 to 4.8 † |
| 100k a second, on disk | `--rate 100000` | 0.73 to 0.85 / 1.6 to 1.8; the leader used 6.3 to 7.0 cores |
| peak on five nodes, on tmpfs | `--nodes 5` | 0.81 to 1.2 † / 5.1 to 13 † |
| 1M a second on tmpfs, from order to a [service's](../docs/programming.md#services) result | `--rate 1000000 --service-copies 2` | 0.70 to 1.5 † / 2.3 to 7.8 |
| the same, with snapshots and a copy's death | also `--snapshot-every 2s --fault 3s:kill-service` | 2.0 to 5.1 / 10 to **232**, all † |
