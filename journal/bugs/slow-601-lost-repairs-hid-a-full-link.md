# slow-601: lost repairs hid a full link

**Found by** a floor that had just been added to `CrowdedFollowerTest`. It failed on one seed after an unrelated change.

**How it showed.** Forty readers shared two links of 1 MiB/s. On some seeds a node sent up to 30 MB/s, over four fifths of it repairs, and some readers got about 1 kB a second for several seconds.

**Cause.** A repair counted as a loss only up to the fresh bytes of the last turn, so that an outage would not pass for a full link. But every repair counted as sent.
So the more repairs were lost, the lower the loss seemed, and the rate grew to over a hundred times the link's.

**Fix.** Once a reader's first gap has been repaired twice in vain, all its repairs count as losses.

| rule | the slowest reader's kB after 20 s, least and most of 16 seeds |
|---|---|
| before | 298 to 779 |
| such repairs count as neither sent nor lost | 435 to 752 |
| every repair counts as a loss | 599 to 800, but an outage would count too |
| **the fix** | 610 to 718 |

**A wrong guess.** A first look at 16 seeds found no reader below 399 kB, and we called the suspicion refuted. We had not looked at what the nodes sent.

**Test.** `CrowdedFollowerTest.aCrowdThatNoFollowerCanServeMovesEverMoreRarely`.
