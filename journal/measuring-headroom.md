# Measuring the work on headroom and fail-over as a whole

Ingress, the disk's writer, the collector, the threads and the change of leader were all reworked at once, and each was timed alone, often on a busy machine.
This is an independent check of their sum against 4f80e83c, the build before them, on 2027-01-08. It cannot say what each change gains by itself; their own entries do.
[docs/performance.md](../docs/performance.md) has the method and the commands. Every run is listed, and none was repeated or dropped.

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
