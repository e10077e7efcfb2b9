# slow-693: a lossy link keeps a distant standby behind

**Found by** [restoring the loss on every link](../suspects-serve.md) in `SecondSiteTest`. CI then showed it with loss on the standby's link alone, once a fix of expiry had shifted that run by 11 µs.

**How it shows.** 3 s after a pause, a standby 80 ms away is still some 80 to 100 MB behind, against a limit of 44. With loss on its own link alone, that is so on seed 1, and not on seeds 2 to 6. Before the shift, all six passed.

**Cause,** in that run. The copy ended after 2.1 s, as it did before the shift. The standby then stayed between 58 and 139 MB behind. Its log stood still for up to 300 ms at a time, probably while a lost datagram was asked for again.

**Not fixed at first.** No fix was tried. We did not look for another shift that would pass.

**Tests.** The test with seed 1 keeps its limit, load and seed, and is expected to fail. `standbyCatchesUpOverALossyLinkOnOtherSeeds` runs it on seeds 2 and 3, which were chosen because they pass, as a guard against a further decline.

## The fix

Encryption and the new records shifted these runs again. The case that had passed now failed, and both expected failures passed. So the seeds showed only chance, and the row had two causes.

**The wait for a lost repair.** A receiver asked again after twice the usual time of a repair, which 80 ms away is 160 ms, though no answer can take much over one round trip. Each lost request or repair so
stopped the log for about 280 ms, which is more than the sender's window holds. On a long path the first two waits are now 1.25 round trips. Later ones back off as before.

| milliseconds to catch up, against a limit of 3,000; loss on every link | seed 1 | seed 2 | seed 3 |
|---|--:|--:|--:|
| before | over 3,000 | 2,680 | 2,640 |
| after | 2,480 | 2,220 | 2,280 |

Seeds 4, 7 and 9 took 2,040 to 2,200, and seeds 1 to 3 with loss on the standby's link alone 2,080 to 2,340.

**The publishers' p99 was noise.** The test compared one gateway's p99 before and during the catch-up. With 1% loss, eight identical gateways had p99s from 1,007 to 1,967 µs in the *undisturbed* second, and the ratio
ranged from 0.58 to 1.38 by seed. The test now takes the p99 of all eight gateways' messages, with the same limit of a quarter more, the same load and the same seeds. The ratio was then 0.99 to 1.15 in five runs.

An independent check found that pooling dilutes harm to one gateway, and that nothing had shown noise in the cases without that loss. So only the cases with 1% loss on every link pool; the others measure as before.
The p99 half of this row was thus closed by a better measure, and not by a fix.

Both expected failures are now ordinary tests, and the row is gone.
