# Measuring release 0.3.0

**Problem.** The manual mixed three builds, two load generators and several days, so no two of its figures could be compared. It was to show one build, timed by turns with its yardsticks.
**The first attempt worked for the main job only,** as the host of its last sitting was so busy that those runs say little. The manual now shows [the second attempt](#the-second-attempt).

In the first, *new* is 1dd15233e. The fixes after it were not timed, and some touch the lanes and the sending of datagrams. Each build ran its own load generator, so only *new* has [the mended one](the-ceiling.md#the-generator).
Each sitting had a fresh 32-core Zen 3 virtual machine with Linux 6.18, in which 16 processes first wrote 6 GiB each. The cases took turns in three rounds, always in the same order.
Every run is listed. Times are in ms, and withheld time is in core-seconds over the whole run, which took 20 to 30 s for Kestrel and about 10 for the floor. The floor's 200 means 200 or more. No run had a violation.

[The manual](../docs/internals/performance.md) has the flags. *light* is 100k on disk, and *mute* and *deaf* are a leader that cannot send or receive: the benchmark ran in a network namespace, where an `nft` that was already running put the leader's ports into a dropped set for 300 ms.

## A trial, and a rule

Here *new* is fed69beb5, an hour's work earlier. The host turned busy in the second round.

| case | build | round | withheld, s | held, k/s | p50 | p99 | longest | delivery p99 | leader's cores | notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| light | new | 1 | 0.2 | 100 | 0.79 | 2.1 | 7.0 | 2.0 | 5.6 | |
| | | 2 | 0.1 | 100 | 0.74 | 1.50 | 5.6 | 1.43 | 5.4 | |
| | | 3 | 54.4 | 100 | 3.4 | 12 | 30 | 13 | 7.0 | |
| light | ca1a275 | 1 | 0.2 | 100 | 0.54 | 1.17 | 4.7 | 1.18 | 7.3 | |
| | | 2 | 0.2 | 100 | 0.52 | 1.30 | 4.1 | 1.30 | 7.3 | |
| | | 3 | 31.7 | 100 | 1.76 | 11 | 26 | 11 | 7.1 | |
| light | floor | 1 | 0.0 | 100 | 0.35 | 0.64 | | | | |
| | | 2 | 0.0 | 100 | 0.38 | 0.64 | | | | |
| | | 3 | 1.8 | 100 | 0.54 | 3.1 | | | | |
| light | Aeron | 1 | 0.8 | 100 | 0.82 | 1.30 | 6.6 | | 5.3 | |
| | | 2 | 26.3 | 100 | 3.1 | 19 | 28 | | 5.1 | |
| | | 3 | 54.6 | 100 | 2.4 | 22 | 37 | | 5.2 | |
| peak | new | 1 | 0.5 | 1,999 | 0.93 | 2.4 | 12 | 2.5 | 10.3 | |
| | | 2 | 1.0 | 2,000 | 0.92 | 4.6 | 24 | 8.8 | 10.4 | |
| | | 3 | 169.0 | 1,999 | 17 | 59 | 121 | 144 | 8.3 | |
| peak | ca1a275 | 1 | 0.3 | 1,999 | 1.94 | 501 | 709 | 503 | 7.3 | |
| | | 2 | 0.4 | 2,000 | 8.5 | 2,208 | 2,340 | 2,208 | 7.3 | |
| | | 3 | 80.7 | 1,556 | 22 | 9,806 | 10,226 | 9,806 | 7.0 | |
| peak | floor | 1 | 0.0 | 2,000 | 0.63 | 1.00 | | | | |
| | | 2 | 0.0 | 2,000 | 0.63 | 1.05 | | | | |
| | | 3 | 14.9 | 1,979 | 3.8 | 200 | | | | |
| peak | Aeron | 1 | 0.5 | 1,556 | 1.97 | 3,314 | 3,439 | | 5.3 | unanswered: 2,877,205 |
| | | 2 | 0.1 | 1,971 | 1.33 | 217 | 350 | | 5.4 | |
| | | 3 | 52.4 | 1,999 | 37 | 232 | 247 | | 6.0 | |

So before the real sittings we fixed a rule: a run that loses over 1% of the cores' time is made again at once, and the second counts, whatever it shows. A round allows only one or two of those for each build.

## The main job

| case | build | round | withheld, s | held, k/s | p50 | p99 | longest | delivery p99 | leader's cores | notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| kill | new | 1 | 0.6 | 1,993 | 0.98 | 6.8 | 25 | 6.3 | | gap 8.8; wait 25; delivery 13; elections: 1 |
| | | 1 | 5.9 | 1,991 | 1.00 | 8.5 | 25 | 9.6 | | gap 11; wait 25; delivery 21; elections: 1 |
| | | 2 | 0.1 | 1,995 | 0.89 | 7.9 | 26 | 8.9 | | gap 8.8; wait 26; delivery 20; elections: 1 |
| | | 2 | 0.1 | 1,997 | 0.89 | 8.9 | 31 | 8.8 | | gap 8.8; wait 31; delivery 22; elections: 1 |
| | | 3 | 4.8 | 1,998 | 1.17 | 8.3 | 27 | 8.0 | | gap 11; wait 27; delivery 18; elections: 1 |
| | | 3 | 0.6 | 1,995 | 1.02 | 8.7 | 30 | 12 | 9.9 | gap 12; wait 30; delivery 25; elections: 1 |
| kill | f74c9c26 | 1 | 4.3 | 1,999 | 1.37 | 16 | 34 | 17 | 10.4 | gap 12; wait 34; delivery 34; elections: 1 |
| | | 2 | 15.0 | 2,000 | 1.96 | 13 | 29 | 14 | | made again; gap 14; wait 29; delivery 30; elections: 1 |
| | | 2 | 0.8 | 1,999 | 0.97 | 13 | 31 | 14 | 10.5 | gap 19; wait 31; delivery 32; elections: 1 |
| | | 3 | 0.1 | 1,997 | 0.90 | 9.0 | 26 | 9.7 | | gap 16; wait 26; delivery 25; elections: 1 |
| light | new | 1 | 0.3 | 100 | 0.85 | 2.3 | 7.2 | 2.2 | 6.1 | |
| | | 2 | 0.1 | 100 | 0.76 | 1.70 | 6.7 | 1.63 | 5.4 | |
| | | 3 | 0.1 | 100 | 0.86 | 1.61 | 8.0 | 1.54 | 5.9 | |
| light | f74c9c26 | 1 | 0.2 | 100 | 0.81 | 1.72 | 5.5 | 1.65 | 5.9 | |
| | | 2 | 0.1 | 100 | 0.79 | 1.61 | 5.6 | 1.56 | 5.9 | |
| | | 3 | 0.1 | 100 | 0.76 | 3.8 | 8.6 | 3.6 | 5.8 | |
| light | ca1a275 | 1 | 0.4 | 100 | 0.53 | 1.32 | 4.7 | 1.32 | 7.3 | |
| | | 2 | 0.2 | 100 | 0.55 | 1.32 | 4.9 | 1.32 | 7.4 | |
| | | 3 | 0.1 | 100 | 0.53 | 1.15 | 4.6 | 1.15 | 7.3 | |
| light | floor | 1 | 0.1 | 100 | 0.40 | 0.86 | | | | |
| | | 2 | 0.0 | 100 | 0.32 | 0.59 | | | | |
| | | 3 | 0.0 | 100 | 0.33 | 0.61 | | | | |
| light | Aeron | 1 | 0.6 | 100 | 0.84 | 1.37 | 4.1 | | 5.3 | |
| | | 2 | 0.1 | 100 | 0.85 | 1.27 | 4.5 | | 5.3 | |
| | | 3 | 2.6 | 100 | 0.83 | 2.7 | 6.5 | | 5.3 | |
| peak | new | 1 | 0.4 | 2,000 | 0.92 | 2.5 | 10 | 2.5 | 10.4 | |
| | | 2 | 9.0 | 2,000 | 1.05 | 5.5 | 15 | 6.1 | 10.4 | |
| | | 3 | 0.2 | 2,000 | 0.93 | 2.9 | 11 | 3.4 | 10.4 | |
| peak | f74c9c26 | 1 | 48.5 | 1,998 | 5.2 | 40 | 107 | 50 | 9.7 | made again |
| | | 1 | 11.8 | 1,999 | 1.02 | 4.5 | 11 | 4.8 | 10.4 | |
| | | 2 | 3.2 | 1,999 | 1.20 | 5.5 | 14 | 5.8 | 10.3 | |
| | | 3 | 0.2 | 1,999 | 0.88 | 2.7 | 8.7 | 2.9 | 10.4 | |
| peak | ca1a275 | 1 | 2.2 | 1,999 | 2.1 | 1,277 | 1,463 | 1,278 | 7.3 | |
| | | 2 | 0.1 | 1,999 | 1.25 | 55 | 118 | 55 | 7.3 | |
| | | 3 | 0.1 | 1,999 | 1.12 | 10 | 71 | 10 | 7.2 | |
| peak | floor | 1 | 0.0 | 2,000 | 0.65 | 1.04 | | | | |
| | | 2 | 0.3 | 2,000 | 0.63 | 1.65 | | | | |
| | | 3 | 0.0 | 2,000 | 0.59 | 0.97 | | | | |
| peak | Aeron | 1 | 0.4 | 1,863 | 2.4 | 1,342 | 1,370 | | 5.3 | |
| | | 2 | 4.2 | 2,000 | 1.86 | 258 | 281 | | 5.4 | |
| | | 3 | 0.1 | 2,000 | 1.60 | 3.6 | 9.2 | | 5.4 | |
| freeze | new | 1 | 0.8 | 1,999 | 1.17 | 25 | 58 | 28 | 6.3 | gap 34; wait 58; delivery 45; elections: 1 |
| | | 2 | 0.2 | 1,992 | 0.98 | 10 | 32 | 13 | 5.7 | gap 19; wait 32; delivery 28; elections: 1 |
| | | 3 | 7.2 | 1,994 | 1.40 | 37 | 65 | 37 | 6.2 | gap 39; wait 65; delivery 62; elections: 1 |
| mute | new | 1 | 0.7 | 1,998 | 1.28 | 19 | 44 | 94 | 6.1 | gap 23; elections: 1 |
| | | 2 | 0.1 | 1,997 | 0.90 | 15 | 36 | 63 | 6.4 | gap 20; elections: 1 |
| | | 3 | 1.0 | 1,997 | 1.28 | 31 | 60 | 32 | 6.2 | gap 31; elections: 1 |
| deaf | new | 1 | 3.8 | 1,998 | 1.19 | 44 | 71 | 102 | 6.0 | gap 50; elections: 1 |
| | | 2 | 0.1 | 2,000 | 0.92 | 9.8 | 31 | 11 | 6.1 | gap 18; elections: 1 |
| | | 3 | 0.9 | 1,998 | 1.09 | 20 | 43 | 66 | 5.8 | gap 27; elections: 1 |

- **The peak did not move.** The medians are 0.93 / 2.9 against f74c9c26's 1.02 / 4.5, but the ranges overlap, and each build's worse runs are those with withheld time. They are 1.46 and 2.8 times the floor's, where the aims were 1.25 and 1.5. Encryption has been added meanwhile.
- **Fail-over is slower than [its own entry](fail-over-by-stage.md) found,** and than the manual said: 26 ms at a kill against 17, and 58 at a freeze against 27. That entry's later runs had already hinted at it.
  The three quietest freezes and cuts took 31 to 36. The limit of silence is learned from the host's stalls, which may explain the rest; it was not traced.
- **The first version is the quickest at 100k,** by 0.3 ms at the median, in every round of both sittings. We first guessed that only it wrote to filled files, but both do.
  It has no [copy of the last block](whole-blocks.md), which costs each short write a second flush. That was not tested by taking the copy out.
- After a cut the deliveries' p99 was up to five times the acknowledgments'. That was not traced either.

## The other cases, on a busy host

The host withheld 1 to 42% from all but a few runs. *plain* is *new* with `Encryption.SINCE_VERSION = 10`, which a capture showed to send in the clear. Its last run of round 1 was cut off by the round's time limit.

| case | build | round | withheld, s | held, k/s | p50 | p99 | longest | delivery p99 | leader's cores | notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| freeze | new | 1 | 139.5 | 1,704 | 200 | 911 | 1,041 | 972 | 3.8 | made again; gap 275; wait 1,041; delivery 1,094; elections: 1 |
| | | 1 | 430.5 | 582 | 2,842 | 5,998 | 6,086 | 6,015 | 2.5 | gap 242; wait 6,889; delivery 6,983; elections: 1 |
| | | 2 | 203.5 | 1,458 | 530 | 1,422 | 1,480 | 1,449 | 2.8 | made again; gap 284; wait 1,479; delivery 1,528; elections: 1 |
| | | 2 | 167.9 | 1,097 | 889 | 3,091 | 3,194 | 3,097 | 2.4 | gap 396; wait 3,593; delivery 3,594; elections: 1 |
| | | 3 | 79.3 | 1,871 | 22 | 992 | 1,107 | 449 | 4.9 | made again; gap 79; wait 1,107; delivery 503; elections: 1 |
| | | 3 | 71.9 | 1,982 | 14 | 74 | 105 | 78 | 5.5 | gap 47; wait 105; delivery 105; elections: 1 |
| freeze | f74c9c26 | 1 | 4.2 | 1,995 | 1.23 | 37 | 57 | 38 | 6.0 | gap 41; wait 57; delivery 57; elections: 1 |
| | | 2 | 153.4 | 1,993 | 3.7 | 113 | 141 | 137 | 6.0 | made again; gap 100; wait 141; delivery 180; elections: 1 |
| | | 2 | 139.8 | 1,971 | 33 | 382 | 415 | 420 | 4.6 | gap 171; wait 415; delivery 447; elections: 1 |
| | | 3 | 84.2 | 1,978 | 11 | 86 | 121 | 93 | 5.1 | made again; gap 49; wait 121; delivery 132; elections: 1 |
| | | 3 | 49.2 | 1,953 | 9.1 | 60 | 87 | 69 | 5.6 | gap 45; wait 87; delivery 102; elections: 1 |
| fresh | new | 1 | 731.0 | 630 | 6,967 | 11,551 | 12,516 | 20,904 | 2.3 | subscribers fell behind: 4 |
| | | 2 | 125.0 | 1,986 | 30 | 123 | 198 | 168 | 7.3 | |
| | | 3 | 24.8 | 2,000 | 2.4 | 15 | 52 | 21 | 10.2 | |
| fresh | floor | 1 | 46.8 | 1,540 | 50 | 200 | | | | packets lost: 146 |
| | | 2 | 11.2 | 2,000 | 3.8 | 77 | | | | packets lost: 57 |
| | | 3 | 2.1 | 2,000 | 1.86 | 23 | | | | |
| 4M | new | 1 | 591.1 | 1,168 | 8,032 | 14,118 | 14,235 | 14,126 | 3.5 | |
| | | 2 | 122.2 | 3,419 | 72 | 3,620 | 3,819 | 3,618 | 7.7 | |
| | | 3 | 3.8 | 3,996 | 2.1 | 12 | 31 | 11 | 10.7 | |
| 4M | floor | 1 | 28.5 | 3,294 | 37 | 200 | | | | packets lost: 855 |
| | | 2 | 7.7 | 3,814 | 10 | 200 | | | | |
| | | 3 | 0.4 | 4,000 | 1.27 | 54 | | | | |
| early | new | 1 | 33.1 | 100 | 1.15 | 13 | 32 | 12 | 6.8 | early 1.13 / 14; logged 2.2 / 25 |
| | | 2 | 24.4 | 100 | 1.99 | 6.9 | 14 | 7.2 | 7.5 | early 1.97 / 7.0; logged 4.2 / 12 |
| | | 3 | 1.7 | 100 | 0.78 | 1.55 | 4.8 | 1.45 | 6.1 | early 0.77 / 1.48; logged 1.59 / 2.6 |
| shm | new | 1 | 155.9 | 100 | 5.5 | 30 | 62 | 31 | 4.8 | |
| | | 2 | 105.4 | 100 | 1.96 | 18 | 44 | 19 | 5.4 | |
| | | 3 | 14.8 | 100 | 0.093 | 5.0 | 17 | 5.1 | 5.9 | |
| tmpfs | new | 1 | 197.9 | 1,977 | 73 | 646 | 753 | 724 | 6.1 | |
| | | 2 | 149.8 | 1,979 | 18 | 97 | 182 | 161 | 8.0 | |
| | | 3 | 19.4 | 1,995 | 0.60 | 4.0 | 26 | 4.4 | 10.6 | |
| tmpfs | plain | 1 | 193.7 | 1,973 | 71 | 635 | 686 | 894 | 6.0 | |
| | | 2 | 191.0 | 1,987 | 27 | 143 | 314 | 406 | 6.8 | |
| | | 3 | 19.7 | 2,000 | 0.58 | 11 | 30 | 19 | 10.4 | |
| tmpfs | floor | 1 | 14.6 | 1,859 | 9.6 | 200 | | | | packets lost: 1,672 |
| | | 2 | 8.2 | 2,000 | 0.37 | 200 | | | | packets lost: 1,702 |
| | | 3 | 0.2 | 2,000 | 0.29 | 0.60 | | | | |
| 4cores | new | 1 | 128.3 | 1,558 | 476 | 3,817 | 3,924 | 3,827 | 3.2 | dropped: 233,303 |
| | | 2 | 97.2 | 1,996 | 36 | 153 | 371 | 158 | 3.4 | dropped: 186,389 |
| | | 3 | 13.3 | 1,997 | 12 | 62 | 221 | 60 | 3.7 | dropped: 52,579 |
| 4000 | new | 1 | 105.8 | 1,991 | 5.0 | 105 | 352 | 102 | 9.9 | generator's p99 71 |
| | | 2 | 109.0 | 1,991 | 2.3 | 37 | 130 | 35 | 10.3 | generator's p99 34 |
| | | 3 | 39.9 | 1,990 | 2.4 | 62 | 228 | 63 | 10.3 | generator's p99 48 |
| 6M | new | 1 | 269.9 | 2,122 | 4,698 | 11,601 | 11,719 | 11,601 | 8.0 | generator's p99 1,236 |
| | | 2 | 67.5 | 3,275 | 66 | 6,526 | 6,707 | 6,522 | 9.5 | generator's p99 1,758; subscribers fell behind: 2 |
| | | 3 | 15.7 | 5,983 | 8.3 | 846 | 979 | 847 | 11.3 | generator's p99 76; subscribers fell behind: 1 |
| 8sock | new | 1 | 133.7 | 3,584 | 5,927 | 9,680 | 9,706 | 9,680 | 5.6 | |
| | | 2 | 76.8 | 3,832 | 3,968 | 9,001 | 9,043 | 9,001 | 6.6 | |
| | | 3 | 8.0 | 4,617 | 1,416 | 7,525 | 7,583 | 7,525 | 9.3 | |
| 8sock | plain | 2 | 36.6 | 4,408 | 2,519 | 7,516 | 7,575 | 7,516 | 8.3 | subscribers fell behind: 1 |
| | | 3 | 52.0 | 3,853 | 3,234 | 9,160 | 9,236 | 9,160 | 8.7 | |
| 8M60 | new | 3 | 80.1 | 6,502 | 16 | 23,354 | 24,730 | 23,354 | 10.7 | generator's p99 2,617 |

- **The cipher's cost by itself is still unknown** with jumbo frames. The two pairs from 8 sockets disagree, each in favour of the less disturbed run.
- **Do not read this as a clean bill.** The least disturbed runs of four cores, 6M and 8 sockets lost only 1 to 2%, and are far worse than earlier builds' below; 8 sockets got 4.6M. No earlier build ran beside them, so a regression is not ruled out.
  At a freeze, five of *new*'s six runs waited over 1 s, and none of f74c9c26's five over 0.42 s, though some of each lost a like time.
- **What we would change:** probe the host for a few seconds and leave a busy one, instead of running 20 minutes on it.

[The chart of latency against load](latency-against-load.svg), which `bench/draw-curve` draws, left the manual with the figures of 0.2.0 that it showed, as this build has only two quiet points for it.

## The second attempt

The product had changed, in clients' timers among much else, and the other cases still lacked quiet runs. Two sittings of about 17 minutes had the same kind of machine and preparation. No run was made again, and none had a violation.

### The main job again

*New* is d72e93d69. The host withheld under 0.2% from every run.

| case | build | round | withheld, s | held, k/s | p50 | p99 | longest | delivery p99 | leader's cores | notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| peak | new | 1 | 0.6 | 2,000 | 1.00 | 4.2 | 28 | 4.7 | 10.4 | |
| | | 2 | 0.2 | 1,999 | 0.98 | 3.7 | 11 | 4.3 | 10.4 | |
| | | 3 | 0.1 | 2,000 | 0.86 | 2.5 | 21 | 6.4 | 10.2 | |
| peak | f74c9c26 | 1 | 1.4 | 2,000 | 0.96 | 3.2 | 11 | 3.4 | 10.4 | |
| | | 2 | 0.3 | 2,000 | 0.90 | 2.7 | 24 | 2.9 | 10.3 | |
| | | 3 | 0.1 | 2,000 | 0.82 | 2.3 | 6.3 | 2.5 | 10.4 | |
| peak | ca1a275 | 1 | 0.6 | 2,000 | 6.9 | 1,751 | 1,864 | 1,751 | 7.3 | |
| | | 2 | 0.1 | 1,998 | 1.37 | 204 | 403 | 206 | 7.3 | |
| | | 3 | 0.1 | 1,999 | 1.32 | 419 | 551 | 420 | 7.3 | |
| peak | floor | 1 | 0.1 | 2,000 | 0.62 | 1.09 | | | | |
| | | 2 | 0.0 | 2,000 | 0.64 | 1.02 | | | | |
| | | 3 | 0.0 | 2,000 | 0.52 | 0.88 | | | | |
| peak | Aeron | 1 | 0.1 | 1,532 | 2.2 | 3,316 | 3,519 | | 5.3 | unanswered: 3,046,721 |
| | | 2 | 0.1 | 1,542 | 1.81 | 3,314 | 3,416 | | 5.3 | unanswered: 2,828,260 |
| | | 3 | 0.1 | 2,000 | 1.68 | 4.2 | 13 | | 5.4 | |
| light | new | 1 | 0.1 | 100 | 0.79 | 1.63 | 5.9 | 1.52 | 5.7 | |
| | | 2 | 0.1 | 100 | 0.87 | 1.81 | 7.9 | 1.70 | 5.8 | |
| | | 3 | 0.1 | 100 | 0.76 | 1.94 | 6.9 | 1.84 | 5.6 | |
| light | f74c9c26 | 1 | 0.3 | 100 | 0.79 | 1.74 | 5.5 | 1.68 | 5.8 | |
| | | 2 | 0.1 | 100 | 0.77 | 1.56 | 6.1 | 1.52 | 5.7 | |
| | | 3 | 0.1 | 100 | 0.72 | 1.89 | 8.0 | 1.81 | 5.5 | |
| light | ca1a275 | 1 | 0.1 | 100 | 0.54 | 1.39 | 4.6 | 1.40 | 7.3 | |
| | | 2 | 0.0 | 100 | 0.44 | 0.97 | 4.6 | 0.97 | 7.3 | |
| | | 3 | 0.0 | 100 | 0.47 | 1.13 | 3.7 | 1.13 | 7.3 | |
| light | floor | 1 | 0.0 | 100 | 0.31 | 0.56 | | | | |
| | | 2 | 0.0 | 100 | 0.34 | 0.62 | | | | |
| | | 3 | 0.0 | 100 | 0.34 | 0.63 | | | | |
| light | Aeron | 1 | 0.1 | 100 | 0.79 | 1.32 | 7.1 | | 5.3 | |
| | | 2 | 0.1 | 100 | 0.78 | 1.22 | 4.1 | | 5.3 | |
| | | 3 | 0.0 | 100 | 0.77 | 1.16 | 2.5 | | 5.3 | |
| kill | new | 1 | 0.3 | 1,997 | 1.08 | 11 | 28 | 10 | 10.2 | gap 8.1; wait 28; delivery 25; elections: 1 |
| | | 1 | 0.4 | 1,999 | 1.07 | 14 | 33 | 15 | 10.7 | gap 8.7; wait 33; delivery 28; elections: 1 |
| | | 2 | 0.2 | 1,994 | 0.97 | 9.4 | 28 | 8.5 | 10.7 | gap 11; wait 28; delivery 23; elections: 1 |
| | | 2 | 0.1 | 1,995 | 0.95 | 11 | 28 | 9.0 | | gap 11; wait 28; delivery 25; elections: 1 |
| | | 3 | 0.2 | 1,996 | 0.93 | 6.6 | 20 | 6.7 | | gap 8.0; wait 20; delivery 15; elections: 1 |
| | | 3 | 0.2 | 1,994 | 0.88 | 7.2 | 25 | 11 | 10.5 | gap 10; wait 25; delivery 24; elections: 1 |
| kill | f74c9c26 | 1 | 0.3 | 1,999 | 0.97 | 19 | 37 | 19 | 10.3 | gap 20; wait 37; delivery 32; elections: 1 |
| | | 2 | 0.1 | 1,999 | 0.83 | 5.6 | 20 | 6.3 | | gap 12; wait 20; delivery 20; elections: 1 |
| | | 3 | 0.1 | 1,992 | 0.87 | 6.0 | 18 | 6.0 | 10.6 | gap 8.3; wait 18; delivery 16; elections: 1 |
| freeze | new | 1 | 0.4 | 1,998 | 1.10 | 49 | 69 | 63 | 6.5 | gap 49; wait 69; delivery 89; elections: 1 |
| | | 2 | 0.1 | 2,000 | 1.02 | 8.7 | 28 | 9.2 | 6.1 | gap 17; wait 28; delivery 25; elections: 1 |
| | | 3 | 0.1 | 1,998 | 1.04 | 10 | 27 | 11 | 6.2 | gap 17; wait 27; delivery 26; elections: 1 |
| freeze | f74c9c26 | 1 | 0.6 | 2,000 | 1.04 | 23 | 47 | 25 | 6.3 | gap 24; wait 47; delivery 44; elections: 1 |
| | | 2 | 0.1 | 1,997 | 0.85 | 18 | 35 | 17 | 6.1 | gap 20; wait 35; delivery 34; elections: 1 |
| | | 3 | 0.1 | 1,999 | 0.92 | 19 | 47 | 19 | 6.3 | gap 23; wait 47; delivery 45; elections: 1 |

- **The peak is slower than f74c9c26's in every round:** by 4, 8 and 5% at p50, and 31, 34 and 8% at p99. The ranges overlap, and the first attempt saw no difference. [The cipher's own cost](choosing-a-cipher.md) is of about this size.
  The two load generators differ too: the p99 of their lateness was 0.44 to 0.54 ms in *new*, and 0.23 to 0.28 in f74c9c26. We did not separate these causes.
- **Nothing shows that [the clients' new timers](asking-a-slow-node.md) slowed fail-over.** A kill costs 28 (33), against 26 (31) in the first attempt. f74c9c26 has 20 (37) now, and had 31 (34) then, so three runs cannot rank the two.
  A freeze cost 27, 28 and 69. The last was on a quiet host, which speaks against our guess above that the host's stalls explain long freezes. It was not traced.
- **Aeron is at its limit at the peak on this disk.** It held the rate in two runs of three before, and in one now. So its median p99, 258 then and 3,314 now, says only whether it fell behind.

### The other cases again

*New* is 9e9be2ba4. The host withheld over 1% from seven of these 39 runs, and 2.9% at most. *early2Mall* is the peak with a service, and *return* a follower that is down for 2 s.

| case | build | round | withheld, s | held, k/s | p50 | p99 | longest | delivery p99 | leader's cores | notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| tmpfs | new | 1 | 0.1 | 2,000 | 0.29 | 1.30 | 6.2 | 1.14 | 10.1 | |
| | | 2 | 2.2 | 2,001 | 0.46 | 1.74 | 6.7 | 1.82 | 10.6 | |
| | | 3 | 2.1 | 2,000 | 0.47 | 1.67 | 8.0 | 2.1 | 10.7 | |
| tmpfs | floor | 1 | 0.0 | 2,000 | 0.20 | 0.48 | | | | |
| | | 2 | 0.1 | 2,000 | 0.33 | 0.65 | | | | |
| | | 3 | 0.1 | 2,000 | 0.28 | 0.57 | | | | |
| fresh | new | 1 | 0.3 | 1,999 | 1.39 | 3.6 | 9.0 | 4.1 | 10.3 | |
| | | 2 | 3.4 | 1,999 | 1.76 | 6.2 | 12 | 6.5 | 10.4 | |
| | | 3 | 2.7 | 1,999 | 1.56 | 5.1 | 9.7 | 5.4 | 10.3 | |
| fresh | floor | 1 | 0.0 | 2,000 | 0.99 | 1.44 | | | | |
| | | 2 | 0.5 | 2,000 | 1.20 | 3.7 | | | | |
| | | 3 | 0.4 | 2,000 | 1.17 | 3.4 | | | | |
| early2Mall | new | 1 | 1.3 | 1,999 | 1.33 | 5.3 | 40 | | 10.8 | early 1.57 / 25; logged 3.1 / 52 |
| | | 2 | 2.8 | 1,997 | 2.2 | 7.9 | 22 | | 10.6 | early 2.9 / 27; logged 6.3 / 43 |
| | | 3 | 9.0 | 1,999 | 2.6 | 11 | 29 | | 10.4 | early 3.9 / 80; logged 8.4 / 104 |
| early2Mall | 900b635e2 | 1 | 0.8 | 1,998 | 1.25 | 4.9 | 23 | | 10.6 | early 1.43 / 18; logged 3.1 / 35 |
| | | 2 | 7.1 | 1,998 | 2.7 | 12 | 37 | | 10.5 | early 3.6 / 33; logged 7.9 / 60 |
| | | 3 | 8.7 | 1,999 | 1.59 | 6.8 | 22 | | 10.7 | early 1.93 / 20; logged 3.6 / 38 |
| 4cores | new | 1 | 0.1 | 1,999 | 1.97 | 8.9 | 31 | 8.2 | 3.7 | dropped: 0 |
| | | 2 | 0.2 | 1,999 | 3.3 | 33 | 82 | 33 | 3.8 | dropped: 2,140 |
| | | 3 | 0.1 | 1,999 | 1.85 | 9.2 | 29 | 7.9 | 3.7 | dropped: 0 |
| 4000 | new | 1 | 10.8 | 1,993 | 1.73 | 18 | 64 | 16 | 10.5 | generator's p99 15 |
| | | 2 | 2.2 | 1,990 | 1.85 | 22 | 59 | 20 | 10.5 | generator's p99 20 |
| | | 3 | 0.1 | 1,992 | 1.08 | 13 | 69 | 12 | 10.0 | generator's p99 12 |
| 4M | new | 1 | 22.2 | 3,990 | 5.4 | 16 | 41 | 19 | 9.9 | |
| | | 2 | 5.5 | 3,997 | 3.2 | 12 | 31 | 13 | 10.3 | |
| | | 3 | 0.1 | 3,999 | 1.25 | 7.4 | 36 | 7.8 | 10.9 | |
| 6M | new | 1 | 17.7 | 5,994 | 1.35 | 27 | 54 | 27 | 11.4 | generator's p99 2.6 |
| | | 2 | 1.7 | 5,995 | 0.83 | 4.8 | 15 | 4.4 | 11.5 | generator's p99 1.80 |
| | | 3 | 0.1 | 5,999 | 0.61 | 2.9 | 12 | 4.1 | 11.4 | generator's p99 1.57 |
| 8sock | new | 1 | 9.7 | 4,438 | 1,458 | 7,374 | 7,390 | 7,374 | 9.3 | subscribers fell behind: 1 |
| | | 2 | 1.6 | 4,594 | 1,771 | 7,822 | 7,902 | 7,822 | 9.7 | |
| | | 3 | 0.1 | 5,302 | 866 | 6,426 | 6,522 | 6,426 | 9.6 | |
| shm | new | 1 | 1.1 | 100 | 0.077 | 0.27 | 4.0 | 0.27 | 5.8 | |
| | | 2 | 0.4 | 100 | 0.076 | 0.37 | 8.9 | 0.37 | 5.7 | |
| | | 3 | 0.1 | 100 | 0.074 | 0.20 | 2.8 | 0.19 | 5.0 | |
| return | new | 1 | 19.4 | 1,999 | 2.5 | 15 | 31 | 16 | 9.3 | gap 4.8; wait 12; delivery 14; level after, s: 4.2 |
| | | 2 | 4.6 | 1,999 | 1.50 | 11 | 25 | 12 | 9.7 | gap 6.2; wait 8.5; delivery 14; level after, s: 3.5 |
| | | 3 | 0.2 | 1,999 | 1.10 | 6.1 | 14 | 6.8 | 9.8 | gap 4.2; wait 8.9; delivery 6.3; level after, s: 3.0 |

- **Four cores and 6M are back near the earlier builds' figures below,** so the busy host explains most of those rows. One quiet run of four cores still had a p99 of 33, and dropped datagrams.
- **8 sockets are not.** Offered 12M, the cluster took 4.4 to 5.3M, on a quiet host too, which is less than the 6M that it holds from 400. The generator itself ran 3 to 4.5 s late at p99, and we did not trace which held back which.
- **A service's tail at the peak may have grown.** Two long tails had been seen after 900b635e2, so that build took turns here. Its early results' p99 was 18, 33 and 20, against 25, 27 and 80. The 80 lost 1% of the cores, but so did the 20. Three pairs do not settle it.

### Beside the aims

| case | aim | measured | |
|---|---|---|---|
| the peak on disk, over the floor's p50 and p99 | 1.25x, 1.5x | 1.6x, 3.6x | missed |
| the same on fresh files | 1.25x, 1.5x | 1.3x, 1.5x; the p99 was 2.5x in the quietest round | missed |
| the leader's cores at the peak; at 100k | 7; 3 | 10.4; 5.7 | missed |
| four cores: p99, and datagrams dropped | 5; none | 9.2 (33); 2,140 in one run | missed |
| held on tmpfs for 60 s | 8M | 6M for 5 s; 8M was not run | not shown |
| from 8 sockets | 12M | 4.6M | missed |
| held on disk for 60 s | up to 6M | 4M for 5 s | not shown |
| 4,000 sockets: p99 | 8 | 18 (22) | missed |
| 100k on disk, over Aeron's p50 and p99 | below 1 | 1.0x, 1.5x | missed |
| shared memory: p99 | 0.1 | 0.27 (0.37) | missed |
| the leader is killed: wait | 15 (30) | 28 (33) | missed |
| the leader freezes: wait | 25 (40) | 28 (69), in three runs | missed |
| a node returns: wait | 25 (50) | 25 (31) over the whole run; the table's *wait* covers only the kill | just met, in three runs |
| and it is ready | in 2 s | caught up in 3.5 (4.2) s | not shown |

Not run, for lack of time: one-way cuts, a wiped follower, 100k on tmpfs over UDP, a service at 100k, relays at 4M, and any run of 60 s.

## Figures that left the manual

Those of 0.2.0 are in [its own entry](measuring-the-release.md), those of four cores in [the entry on the pace](pace-follows-the-load.md#whole-runs), and those of a service in [that on early results](answering-after-one-commit.md#figures).
The rest are of builds from the last day of work on 0.3.0. A pair is p50 / p99.

These runs have encryption, and replicate in jumbo frames. The peak on disk has `--warmup 10s --seconds 5`, and on fresh files `--set disk_budget=unlimited --warmup 6s --seconds 4`. The rows on tmpfs have an older load generator than those on disk. Those on tmpfs have `--dir /dev/shm/D --set disk_budget=1GiB`, 8 or 9 s of warm-up, and `--seconds 4`; the last three also `--subscribers 1`.

| case | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| the peak on disk | 1.05 / 4.1 | 0.89 / 2.3 | 0.76 / 2.1 |
| its floor | 0.65 / 1.57 | 0.63 / 1.03 | 0.59 / 0.92 |
| the peak on fresh files | 1.23 / 3.5 | 1.61 / 6.7 | 1.15 / 3.4 |
| its floor | 1.00 / 2.2 | 0.91 / 1.42 | 0.97 / 1.39 |
| the peak on tmpfs | 0.41 / 1.54 | 0.35 / 1.44 | 0.35 / 1.30 |
| the same with `--publish-via relay --relays 4` | 0.47 / 4.6 | 0.49 / 4.8 | 0.31 / 3.7 |
| the same with `--node-cores 4` | 2.7 / 13.7 | 1.87 / 9.0 | 1.82 / 7.6 |
| 5M a second on tmpfs | 0.92 / 5.0 | 0.94 / 4.5 | 0.72 / 3.6 |

Each row is one run with `--subscribers 1 --set disk_budget=1GiB`, on tmpfs unless it says otherwise. It measured 4 or 5 s after 5 to 12 s of warm-up, unless it names a time. These runs have the newer load generator.

| case | p50 / p99 |
|---|--:|
| 6M a second | 0.97 / 8.0 |
| 7M for 30 s; the subscriber fell behind once | 1.7 / 254 |
| 8M for 60 s, on a newer EPYC with AVX-512 | 0.99 / 96 |
| 4M on disk | 1.45 / 6.8 |
| `bench/schedule microbursts --rate 4000000` | 0.57 / 2.6 |
| 4M with `--nodes 5 --set lanes=4` | 3.3 / 14 |
| 5M, and the leader is killed; the longest wait was 35 | 0.60 / 7.6 |
| the peak with `--gateways 4000`, two runs; most of the p99 is the generator's lateness | 1.6 / 20; 1.7 / 17 |
