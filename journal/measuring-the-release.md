# Measuring release 0.2.0

An independent check timed 6f7fc306 (*new*) on 2027-01-08, after the last work on speed. Later fixes were not timed. Beside it ran 35d6b7eb, from before that work, the previous release 6fb37ca6,
the baseline ca1a275, the floor and Aeron Cluster. [docs/performance.md](../docs/performance.md) has the method and the flags.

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

## Figures that left the manual

[An earlier entry](measuring-headroom.md) has the runs of 23586520, dccab272 and e96974e5, which include two of 14 minutes. The manual also gave these ranges over three runs of still earlier builds.
In a run marked †, the host withheld more than one core-second.

| case | further flags | result |
|---|---|---|
| peak, on fresh files | `--set disk_budget=8GiB --warmup 4s` | 1.3 to 1.7 † / 2.9 to 4.8 † |
| 100k a second, on disk | `--rate 100000` | 0.73 to 0.85 / 1.6 to 1.8; the leader used 6.3 to 7.0 cores |
| peak on five nodes, on tmpfs | `--nodes 5` | 0.81 to 1.2 † / 5.1 to 13 † |
| 1M a second on tmpfs, from order to a [service's](../docs/services.md) result | `--rate 1000000 --service-copies 2` | 0.70 to 1.5 † / 2.3 to 7.8 |
| the same, with snapshots and a copy's death | also `--snapshot-every 2s --fault 3s:kill-service` | 2.0 to 5.1 / 10 to **232**, all † |
