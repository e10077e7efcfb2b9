# hang-28: one node's slow path to the store throttled the whole cluster

**Found by** an independent check of 20dc3a8. 9013643 has it too.

**How it showed.** The node that held the upload lease took 20 s for each upload, and the others milliseconds. Publishers fell to a twentieth of their rate for as long as that lasted.

**Cause.** A holder kept the lease while its uploads advanced at all, on the ground that a slow store gains nothing by another uploader. That assumed that all hosts see the store alike.

**Fix.** Nodes compare. Each sees the holder's pace in the accounts. While room is short, it now and then times the upload of an eighth of a segment to a scratch object (`UploadTrial`), and takes the lease if that one stream
would outrun all the holder's. So every change is for the better, and the lease cannot go round. The new holder takes the lease before the old one lets go, so uploads do not pause.

**Tried first.** Letting the lease go round while room is short: with a store that is slow for all, each change repeated the uploads under way, and `SlowStoreScenarioTest` showed stalls of over a second.
Then letting each follower hold it once when the pace halved: an independent check found that the last to try kept it even if it did worse, and that two slow followers, or a slow stream, were never relieved.
Trials of a whole segment, whose node counted on all its streams, cost the slowest shared store a twentieth of its pace and moved the lease for nothing.

An independent check then found that scaling a trial to a whole segment multiplied the store's latency by eight as well, so a holder twelve times as slow kept the lease. A trial now times one byte first, and scales only the rest
(`SlowStoreScenarioTest.leaseLeavesASlowHolderThoughEveryUploadHasALatency`).

**Tried for what is left, and undone.** If one stream fell short, but all at its pace would not, a second trial ran them all at once. That relieved the holder in `SlowUploaderTest`.
But two cases of `SlowStoreScenarioTest`, whose stores are slow for all, then committed only 58% and 93% of what they must. The likely reasons, not traced: a new holder starts with one stream, and so loses
the next trial; and on a shared store the trials take most of the bandwidth while they run. A holder would have to say when it runs at its full width.

**Tests.** `UploadLeaseTest`, and `SlowStoreScenarioTest.leaseEndsUpWithANodeWhosePathIsSound`.

**Cost.** While room is short, each other node uploads a quarter of a percent of the stream in vain. A holder keeps the lease while its streams together match one stream of another node: with four, its calls may be up to five times as slow. `SlowUploaderTest` shows that, and is expected to fail.
