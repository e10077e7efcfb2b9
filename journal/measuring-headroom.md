# Measuring the work on headroom and fail-over as a whole

Ingress, the disk's writer, the collector, the threads and the change of leader were all reworked at once, and each was timed alone, often on a busy machine.
This is an independent check of their sum against 4f80e83c, the build before them, on 2027-01-08. It cannot say what each change gains by itself; their own entries do.
[docs/performance.md](../docs/internals/performance.md) has the method and the commands. Every run is listed.

*Steal* is the time for which the host withheld the machine's cores during one run, start and warm-up included, from `/proc/stat`.
No run had a violation or an unanswered message, or an election without a fault. Latencies are in µs.

## First sitting: 6c47f34c (new) against 4f80e83c (old)

The builds took turns, old first. By the host's own count the cores waited 0.7, 0.3 and 220 s in the old build's rounds, and 125, 90 and 173 s in the new one's.

| case | build | round | steal, s | held | p50 | p99 | longest | delivery p99 | longest gap, ms | leader's cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2M, disk | old | 1 | 0.12 | 1.999M | 1,475 | 2,974 | 9,396 | 30,196 | 3.35 | 9.74 |
| | | 2 | 0.09 | 2.001M | 1,663 | 11,043 | 51,380 | 12,755 | 7.9 | 8.67 |
| | | 3 | 3.9 | 1.999M | 1,762 | 3,414 | 11,256 | 4,239 | 5.8 | 8.52 |
| | new | 1 | 48 | 1.998M | 1,786 | 24,478 | 100,794 | 42,795 | 11.6 | 10.40 |
| | | 2 | 0.04 | 2.000M | 903 | 2,187 | 7,422 | 2,353 | 4.9 | 10.53 |
| | | 3 | 93 | 1.988M | 24,904 | 79,430 | 163,971 | 141,820 | 25.5 | 8.10 |
| 2M, tmpfs | old | 1 | 0.41 | 2.000M | 905 | 2,511 | 14,885 | 3,041 | 2.3 | 9.05 |
| | | 2 | 0.12 | 2.000M | 670 | 1,851 | 9,191 | 2,122 | 3.5 | 9.71 |
| | | 3 | 102 | 1.747M | 20,529 | 2,747,269 | 2,793,406 | 2,749,366 | 15.2 | 5.54 |
| | new | 1 | 65 | 1.993M | 12,124 | 42,271 | 83,690 | 99,680 | 23.6 | 8.88 |
| | | 2 | 0.06 | 2.000M | 432 | 1,334 | 3,436 | 1,144 | 2.3 | 10.89 |
| | | 3 | 75 | 1.995M | 11,387 | 92,012 | 132,645 | 115,802 | 17.45 | 8.59 |
| leader killed, 2M, disk | old | 1 | 0.12 | 1.998M | 1,598 | 70,713 | 139,592 | 166,855 | 42.15 | 8.42 |
| | | 2 | 0.06 | 2.001M | 1,379 | 54,952 | 116,588 | 57,672 | 38.8 | 9.11 |
| | | 3 | 107 | 1.698M | 30,491 | 3,443,524 | 3,581,936 | 3,449,815 | 121.65 | 5.15 |
| | new | 1 | 11 | 2.000M | 1,267 | 33,079 | 63,308 | 38,404 | 16.1 | 10.51 |
| | | 2 | 0.18 | 1.998M | 983 | 24,691 | 72,155 | 102,760 | 15.8 | 10.42 |
| | | 3 | 0.06 | 2.001M | 993 | 37,454 | 73,531 | 45,515 | 15.7 | 10.45 |
| 4M, tmpfs | new | 1 | 0.09 | 3.998M | 1,319 | 3,961 | 13,869 | 4,362 | 4.35 | 11.06 |
| | | 2 | 90 | 2.172M | 94,306 | 5,645,533 | 5,800,722 | 5,645,533 | 23.5 | 8.46 |
| | | 3 | 0.03 | 3.996M | 1,518 | 6,087 | 19,350 | 9,019 | 4.6 | 11.03 |

Each build ran its own floor, and the new one's is a different program. Cells are p50 / p99 (steal, s). The floor's histogram ends at 200 ms.

| floor | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| old, disk | 786 / 1,260 (0.02) | 602 / 917 (0.01) | 615 / 978 (0.16) |
| new, disk | 606 / 1,000 (0.02) | 506 / 776 (0.01) | 10,389 / over 200,000 (5.4) |
| old, tmpfs | 161 / 454 (0.01) | 116 / 367 (0.01) | 830 / over 200,000 (7.9) |
| new, tmpfs | 448 / 2,041 (1.04) | 117 / 458 (0.01) | 271 / 625 (0.20) |

The host's other tenants came and went within a round, so a round's total says little about one run. Reading the steal time around each run told them apart:
all three rounds of the new build look spoiled, yet six of its twelve runs lost under 0.2 s. Only one of those is at peak on disk, which is too few for a median.

## Second sitting: 73ba06bc (new) against 4f80e83c (old)

This was another machine of the same kind. Its cores waited 3.2, 0.4 and 0.2 s in the old build's rounds, and 25, 1.6 and 2.0 s in the new one's.
The peak on disk and on tmpfs ran three more times, as the first sitting had left one quiet run of each. To save time, the old build ran only two cases.

| case | build | round | steal, s | held | p50 | p99 | longest | delivery p99 | longest gap, ms | leader's cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 100k, disk | old | 1 | 0.44 | 0.100M | 854 | 2,136 | 5,534 | 2,140 | 4.05 | 9.65 |
| | | 2 | 0.21 | 0.100M | 803 | 1,592 | 4,870 | 1,622 | 2.9 | 9.68 |
| | | 3 | 0.04 | 0.100M | 756 | 1,577 | 4,407 | 1,580 | 3.75 | 9.61 |
| | new | 1 | 0.39 | 0.100M | 846 | 1,755 | 5,444 | 1,669 | 3.8 | 6.97 |
| | | 2 | 0.05 | 0.100M | 777 | 1,808 | 8,225 | 1,785 | 6.9 | 6.48 |
| | | 3 | 0.04 | 0.100M | 733 | 1,560 | 7,500 | 1,472 | 6.2 | 6.29 |
| 2M, tmpfs, shared memory | old | 1 | 2.8 | 1.999M | 1,202 | 763,888 | 907,018 | 765,460 | 3.0 | 6.43 |
| | | 2 | 0.16 | 1.998M | 533 | 1,995 | 21,316 | 3,074 | 3.95 | 9.21 |
| | | 3 | 0.16 | 2.000M | 612 | 1,451 | 5,661 | 1,919 | 2.75 | 7.04 |
| | new | 1 | 5.8 | 1.999M | 498 | 2,572 | 8,122 | 3,936 | 5.8 | 10.64 |
| | | 2 | 0.22 | 1.999M | 214 | 890 | 3,752 | 1,180 | 1.55 | 10.84 |
| | | 3 | 0.24 | 1.999M | 278 | 1,030 | 4,956 | 1,404 | 2.0 | 10.88 |
| 2M, tmpfs | new | 1 | 2.7 | 2.000M | 606 | 1,775 | 5,456 | 2,144 | 2.15 | 10.81 |
| | | 2 | 0.19 | 2.000M | 493 | 1,356 | 3,590 | 1,375 | 1.05 | 11.03 |
| | | 3 | 0.10 | 1.999M | 500 | 1,396 | 4,551 | 1,288 | 2.35 | 10.85 |
| the same, Serial collector | new | 1 | 2.5 | 1.999M | 584 | 1,890 | 7,406 | 2,052 | 2.9 | 10.83 |
| | | 2 | 0.08 | 1.999M | 428 | 1,282 | 3,717 | 1,218 | 1.5 | 10.90 |
| | | 3 | 0.08 | 1.999M | 383 | 1,204 | 3,041 | 1,177 | 1.6 | 10.91 |
| 2M, tmpfs, five nodes | new | 1 | 2.3 | 1.999M | 1,186 | 13,369 | 43,680 | 12,771 | 4.05 | 11.81 |
| | | 2 | 0.15 | 2.001M | 812 | 5,128 | 14,336 | 6,545 | 2.15 | 12.15 |
| | | 3 | 0.12 | 1.999M | 852 | 6,439 | 15,892 | 6,320 | 6.8 | 12.07 |
| 2M, disk | new | 1 | 1.85 | 1.999M | 1,664 | 5,628 | 11,297 | 6,042 | 7.8 | 10.40 |
| | | 2 | 0.14 | 2.000M | 1,132 | 3,408 | 12,255 | 3,748 | 5.15 | 10.51 |
| | | 3 | 0.09 | 1.999M | 1,130 | 9,110 | 43,123 | 9,478 | 3.4 | 10.56 |
| leader paused 300 ms, 2M, disk | new | 1 | 0.58 | 1.999M | 1,265 | 44,204 | 108,921 | 45,842 | 40.85 | 6.32 |
| | | 2 | 0.06 | 2.000M | 1,116 | 61,309 | 121,438 | 62,325 | 49.55 | 6.33 |
| | | 3 | 0.11 | 1.999M | 1,121 | 42,860 | 87,753 | 95,683 | 50.05 | 6.26 |
| 5M, tmpfs | new | 1 | 1.5 | 3.472M | 13,787 | 4,020,240 | 4,188,012 | 3,894,411 | 11.2 | 10.22 |
| | | 2 | 0.29 | 4.144M | 8,147 | 2,313,159 | 2,350,907 | 2,977,956 | 6.55 | 10.98 |
| | | 3 | 0.94 | 3.537M | 9,306 | 3,919,577 | 4,070,572 | 3,919,577 | 7.2 | 10.90 |
| 1M, tmpfs, a service: acknowledgments | new | 1 | 6.1 | 1.000M | 618 | 2,689 | 9,675 | 2,994 | 7.65 | 10.51 |
| | | 2 | 0.37 | 1.000M | 404 | 1,284 | 9,765 | 1,338 | 2.35 | 10.63 |
| | | 3 | 0.16 | 1.000M | 439 | 3,185 | 12,362 | 3,568 | 5.45 | 10.64 |
| 2M, fresh files | new | 1 | 1.05 | 2.000M | 1,749 | 4,776 | 8,716 | 5,173 | 5.0 | 10.40 |
| | | 2 | 0.06 | 2.000M | 1,378 | 3,484 | 10,494 | 4,346 | 4.8 | 10.50 |
| | | 3 | 0.06 | 1.997M | 1,327 | 2,941 | 11,289 | 3,209 | 2.85 | 10.40 |

The service's results took 1,462 / 5,767 / 13,853, then 699 / 2,320 / 7,291, then 737 / 7,791 / 16,024 (p50 / p99 / longest).
The first run at 5M exited with 1: a subscriber was told that its part of the stream had expired. A budget of 512 MiB holds about a second at that rate.

| floor: p50 / p99 (steal, s) | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| tmpfs | 304 / 618 (0.03) | 151 / 461 (0.01) | 243 / 515 (0.01) |
| disk, `prewritten` | 716 / 1,306 (0.15) | 583 / lost (0.01) | 592 / lost (0.01) |
| disk, `fallocated` | 1,146 / 2,065 (0.07) | 1,014 / 1,454 (0) | 1,015 / 1,481 (0) |

Our own script lost two p99s. It cut each line at the pattern `p99.9`, which also matches `p99 9`. So both began with a 9, and were probably 900 to 999.

## Third sitting: 314f3045 alone

The host spoiled all nine runs: the cores waited 138, 75 and 59 s in the three rounds.

| case | round | steal, s | held | p50 | p99 | longest | delivery p99 | longest gap, ms | leader's cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `step-down`, 2M, disk | 1 | 46 | 1.997M | 5,558 | 80,347 | 149,422 | 92,930 | 25.1 | 5.84 |
| | 2 | 19 | 1.996M | 4,694 | 73,663 | 129,434 | 83,624 | 22.7 | 5.99 |
| | 3 | 38 | 2.000M | 5,194 | 122,552 | 198,312 | 128,516 | 31.75 | 5.87 |
| 1M, tmpfs, a service with snapshots and a death | 1 | 34 | 0.999M | 1,917 | 33,718 | 103,023 | 35,029 | 10.1 | 9.64 |
| | 2 | 19 | 0.998M | 1,155 | 10,871 | 29,049 | 16,925 | 12.05 | 10.08 |
| | 3 | 11 | 1.000M | 790 | 5,095 | 14,033 | 7,266 | 7.0 | 10.27 |
| 2M, tmpfs, 4,000 gateways | 1 | 58 | 1.865M | 25,068 | 2,556,428 | 2,711,618 | 2,552,234 | 2.85 | 9.56 |
| | 2 | 36 | 1.944M | 21,021 | 769,131 | 988,807 | 765,461 | 7.1 | 9.73 |
| | 3 | 10 | 1.985M | 8,217 | 38,273 | 142,344 | 32,096 | 1.45 | 10.55 |

The service's results took 5,071 / 231,604 / 275,513, then 3,496 / 31,293 / 59,638, then 2,043 / 9,994 / 18,874. Those p99s are 6.9, 2.9 and 2.0 times the acknowledgments'.
Their p99 before and after the copy's death was 76 and 12 ms, 20 and 25, and 8.8 and 7.2. So the death does not stand out, but these runs cannot show whether a snapshot does.

## Against the aims

These use the quiet runs of the first two sittings, each over the floor that ran beside it.

| case | aim | result | met |
|---|---|---|---|
| disk: p50 and p99 over the floor's | 1.25x, 1.5x; none above 3x | 1.8 to 1.9x; 2.8x, and probably 3.6x and 10x | no |
| disk: delivery p99 over the acknowledgments' | 1.2x | 1.04 to 1.10x | yes |
| fresh files: p99 over the floor's | 2x | 2.0 and 2.4x, at 2M | no |
| tmpfs: p50 and p99 over the floor's | 1.25x, 2x | 2.1 to 3.7x, 2.7 to 2.9x | no |
| shared memory: the same | 0.4x, 0.5x | 1.1 to 1.4x, 1.9 to 2.0x | no |
| five nodes | 2M, with p99 2x that of three | 2M, with 3.8 and 4.6x | only the rate |
| the highest rate on tmpfs | 5M for 60 s | 4M for 4 s; 5M was not held | no |
| the leader's cores at 100k | 4, with latency no worse | 6.3 to 7.0, from 9.6; p50 and p99 about the same | no |
| the longest wait when the leader is killed | 15 ms | 72 and 73, from 117 and 140 | no |
| the same when it freezes | 25 ms | 88 to 121 | no |
| a service at 1M: p99 over that of the same run's acknowledgments | 2.5x | 1.8 and 2.4x | yes |

## What the runs suggest

- **ZGC costs some of the median.** With `KESTREL_JAVA_OPTS=-XX:+UseSerialGC` the p50 on tmpfs was 4, 13 and 23% lower, and the p99 6% higher, 5% lower and 14% lower.
  The flag changes the benchmark's own collector too, and Serial always ran second. Runs this short do not show [the pauses for which ZGC was chosen](garbage-collector.md).
- **The disk is still half of the median.** In the first sitting's quiet run, `write_wait` took 194 µs and `write` 287, of 903. At p99 they took 631 and 653, of 2,187.
- **At 5M the slowest messages wait before they are sent.** The `offer` stage is about 99% of the p99, and `generator_late_us` had a p99 of 0.7 to 1.6 s.
  These runs do not tell whether the benchmark or the cluster was the limit.
- **A backlog drains better.** At peak with 48 to 93 s of steal, the new build held 1.99M with a p99 under 0.1 s. With a little more, 102 and 107 s, the old one fell to 1.7M and a p99 of about 3 s.

Not measured: runs of 60 s, rates over 2M on disk, 8 sockets, bursts, delayed links, other work on six cores, and Aeron.

## Shortfalls of earlier builds that were not measured again

The manual listed these until now.

- While other work filled six of the 32 cores, 6fb37ca6 had a p99 at peak of 0.4 to 0.8 s.
- On a host with far more work than cores, a live leader was voted out now and then.
- Of four runs with failures at peak on one shared disk, one had [a p99 of 17 s](audit.md).
- Subscribers added 0.2 to 1 ms to a p99 of about 1 ms. On separate machines with full links and milliseconds of jitter, they [doubled it](link-scheduler.md).

## After the work on latency, rate and fail-over

A second independent check, later that day, compared the next builds with eb8e8e4a (old). The builds took turns, old first, and every run is listed.
Unlike the sittings above, which set `disk_budget` to 1 GiB on disk and 512 MiB on tmpfs and warmed up for 6 s, these use the benchmark's default of 2 GiB, and 9 s at 2M.
That warm-up was meant to fill the budget, but its first third is gentle, so by arithmetic it writes only about 1.7 GB. The runs on disk therefore start on fresh files, which the `prewritten` floor does not.
No run had a violation or an unanswered message. Each fault caused one election, and there was no other.

### Fourth sitting: 23586520 (new)

| case | build | round | steal, s | held | p50 | p99 | longest | delivery p99 | longest gap, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2M, disk | old | 1 | 6.0 | 1.997M | 2,308 | 7,664 | 14,672 | 8,823 | 6.5 |
| | | 2 | 0.11 | 1.999M | 1,195 | 3,482 | 8,602 | 3,379 | 3.9 |
| | | 3 | 0.06 | 1.999M | 1,168 | 2,818 | 6,537 | 3,191 | 2.1 |
| | new | 1 | 5.7 | 2.000M | 1,438 | 6,468 | 11,878 | 7,299 | 5.5 |
| | | 2 | 0.20 | 2.000M | 961 | 3,349 | 9,355 | 3,580 | 6.05 |
| | | 3 | 0.20 | 1.999M | 1,005 | 3,176 | 6,222 | 3,267 | 3.25 |
| 2M, tmpfs | old | 1 | 6.2 | 1.999M | 6,918 | 2,596,274 | 2,808,087 | 2,678,063 | 10.6 |
| | | 2 | 0.15 | 2.001M | 446 | 1,489 | 9,355 | 1,463 | 1.6 |
| | | 3 | 0.05 | 2.000M | 401 | 1,395 | 6,758 | 1,420 | 5.55 |
| | new | 1 | 1.9 | 2.000M | 341 | 1,285 | 7,328 | 1,121 | 2.85 |
| | | 2 | 0.20 | 2.001M | 262 | 963 | 9,822 | 911 | 2.85 |
| | | 3 | 0.33 | 1.999M | 338 | 1,289 | 6,869 | 968 | 3.0 |
| 2M, tmpfs, shared memory | old | 1 | 13 | 1.999M | 313 | 2,181 | 10,207 | 2,751 | 4.7 |
| | | 2 | 0.09 | 2.000M | 122 | 1,044 | 5,620 | 1,420 | 5.2 |
| | | 3 | 0.28 | 1.999M | 325 | 1,494 | 8,188 | 1,920 | 2.3 |
| | new | 1 | 0.63 | 2.001M | 122 | 320 | 1,833 | 470 | 1.55 |
| | | 2 | 0.10 | 2.001M | 85 | 298 | 6,066 | 622 | 1.35 |
| | | 3 | 0.79 | 2.000M | 125 | 712 | 4,653 | 1,236 | 4.15 |
| 5M, tmpfs | old | 1 | 5.5 | 3.139M | 14,672 | 4,555,014 | 4,676,649 | 4,555,014 | 7.15 |
| | | 2 | 0.09 | 4.173M | 10,281 | 1,612,710 | 1,713,373 | 1,612,710 | 6.65 |
| | | 3 | 0.32 | 3.588M | 10,265 | 4,091,544 | 4,265,607 | 4,091,544 | 7.8 |
| | new | 1 | 0.94 | 5.000M | 1,148 | 3,291 | 15,835 | 4,928 | 2.95 |
| | | 2 | 0.23 | 4.997M | 1,123 | 4,235 | 16,368 | 5,120 | 3.45 |
| | | 3 | 0.24 | 4.998M | 923 | 3,250 | 13,763 | 7,201 | 3.45 |

The floor is the same program in both builds. One of its runs on disk had a p99 of 10 ms with no steal, so steal does not show every disturbance.

| floor: p50 / p99 (steal, s) | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| disk, after old | 717 / 3,368 (0.47) | 555 / 838 (0.01) | 582 / 904 (0.01) |
| disk, after new | 668 / 1,119 (0.05) | 598 / 969 (0.02) | 621 / 10,282 (0.01) |
| tmpfs, after old | 186 / 523 (0.07) | 135 / 356 (0.01) | 203 / 485 (0.01) |
| tmpfs, after new | 275 / 508 (0.02) | 139 / 456 (0.01) | 245 / 471 (0) |

### Fifth sitting: dccab272 (new)

| case | build | round | steal, s | held | p50 | p99 | longest | delivery p99 | longest gap, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| leader killed, 2M, disk | old | 1 | 28 | 1.998M | 2,148 | 44,302 | 97,387 | 94,962 | 18.4 |
| | | 2 | 0.07 | 1.997M | 1,107 | 36,012 | 82,051 | 82,313 | 19.3 |
| | | 3 | 0.05 | 1.999M | 1,063 | 33,063 | 72,483 | 80,544 | 12.3 |
| | new | 1 | 2.6 | 1.995M | 1,191 | 6,009 | 16,826 | 104,989 | 9.7 |
| | | 2 | 0.14 | 2.000M | 904 | 9,273 | 25,772 | 82,313 | 11.95 |
| | | 3 | 0.09 | 1.997M | 972 | 5,485 | 16,957 | 5,775 | 10.8 |
| leader paused 300 ms | old | 1 | 7.6 | 2.000M | 3,007 | 40,501 | 70,910 | 57,147 | 31.05 |
| | | 2 | 0.14 | 1.999M | 1,409 | 60,162 | 91,947 | 95,683 | 46.8 |
| | | 3 | 0.05 | 1.999M | 1,102 | 39,977 | 63,865 | 50,004 | 28.4 |
| | new | 1 | 2.0 | 1.997M | 1,139 | 12,345 | 49,742 | 12,845 | 20.35 |
| | | 2 | 0.12 | 1.998M | 1,052 | 14,656 | 38,404 | 37,323 | 21.5 |
| | | 3 | 0.09 | 1.998M | 982 | 9,749 | 37,093 | 99,025 | 21.15 |
| `step-down` | old | 1 | 16 | 1.992M | 6,021 | 94,896 | 167,903 | 103,875 | 19.15 |
| | | 2 | 0.12 | 1.999M | 1,435 | 43,483 | 119,472 | 44,794 | 9.55 |
| | | 3 | 0.07 | 1.997M | 1,396 | 41,288 | 110,952 | 41,583 | 9.45 |
| | new | 1 | 2.1 | 1.999M | 1,082 | 7,426 | 19,743 | 6,722 | 9.6 |
| | | 2 | 0.14 | 2.000M | 904 | 9,568 | 23,364 | 9,470 | 10.15 |
| | | 3 | 0.13 | 2.000M | 989 | 9,880 | 28,000 | 13,271 | 15.0 |
| 8M from 8 sockets, tmpfs | new | 1 | 0.89 | 3.761M | 2,883,584 | 6,731,858 | 6,849,298 | 6,727,664 | 11.7 |
| | | 2 | 0.08 | 7.772M | 4,608 | 1,377,829 | 1,441,792 | 1,378,877 | 7.3 |
| | | 3 | 0.11 | 7.663M | 5,120 | 658,506 | 750,256 | 1,802,502 | 7.65 |

The first and third runs at 8M exited with 1, as one and two subscribers were told that their part of the stream had expired. Why the first held half as much is not known.

### The medians against the aims

Each is the median of all three runs, and a ratio divides it by the median of the floor's runs beside it.

| case | aim | old | new | met |
|---|---|---|---|---|
| disk: p50 and p99 over the floor's | 1.25x, 1.5x | 2.1x, 3.9x | 1.6x, 3.0x | no |
| tmpfs: the same | 1.25x, 2x | 2.4x, 3.1x | 1.4x, 2.7x | no |
| shared memory: the same | 0.4x, 0.5x | 1.7x, 3.1x | 0.50x, 0.68x | no |
| 5M on tmpfs | held for 60 s, with p99 6x the floor's | 3.6M | held for 4 s, with 7.0x | only the rate, and briefly |
| 8M from 8 sockets | held | not run | 7.7M | no |
| the longest wait: killed, frozen, `step-down` | 15, 25, 8 ms | 82, 71, 119 | 17, 38, 23 | no |

- **The p99 on disk has not moved:** 3.3 ms against 3.5, inside the old build's range. In the quiet runs, `write_wait` and `write` took 56 to 58% of the median, and 73 to 77% of the p99.
- **Subscribers gained less from the faster fail-over than publishers.** In three of the six runs with a killed or frozen leader, delivery still had a p99 of 82 to 105 ms. The cause was not looked for.

### Sixth sitting: long runs of e96974e5

None had an election, a violation or an unanswered message. The floor ran for 4 s after each, at 2M.

| case | steal, s | held | p50 | p99 | longest | delivery p99 | longest gap, ms | each node's `collections` | floor |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2M, disk, 840 s | 4,212 | 2.000M | 1,325 | 558,891 | 3,852,468 | 644,350 | 43.65 | 8 | 458 / 847 |
| the same | 1.7 | 2.000M | 693 | 1,827 | 40,862 | 1,901 | 5.55 | 13 | 494 / 845 |
| 5M, tmpfs, 60 s | 0.13 | 5.000M | 839 | 4,047,503 | 5,372,903 | 4,651,483 | 9.65 | 5, 5, 10 | 116 / 263 |

**Runs of 4 s flatter 5M.** Over 60 s on a quiet host a backlog of seconds built up, nearly all in the stage `offer`, and the run exited with 1 as two subscribers' messages had expired.
The nodes logged slow writes of 50 to 60 ms, on tmpfs, and the generator was up to 208 ms late. The cause is not known.
