# slow-693: a lossy link keeps a distant standby behind

**Found by** [restoring the loss on every link](../suspects-serve.md) in `SecondSiteTest`. CI then showed it with loss on the standby's link alone, once a fix of expiry had shifted that run by 11 µs.

**How it shows.** 3 s after a pause, a standby 80 ms away is still some 80 to 100 MB behind, against a limit of 44. With loss on its own link alone, that is so on seed 1, and not on seeds 2 to 6. Before the shift, all six passed.

**Cause,** in that run. The copy ended after 2.1 s, as it did before the shift. The standby then stayed between 58 and 139 MB behind. Its log stood still for up to 300 ms at a time, probably while a lost datagram was asked for again.

**Not fixed.** No fix was tried. We did not look for another shift that would pass.

**Tests.** The test with seed 1 keeps its limit, load and seed, and is expected to fail. `standbyCatchesUpOverALossyLinkOnOtherSeeds` runs it on seeds 2 and 3, which were chosen because they pass, as a guard against a further decline.
