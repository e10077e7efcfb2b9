# slow-17: a stall passed for a full link

**Found by** [runs on many hosts](../many-hosts.md#slow-17), and reduced to a simulated link.

**How it showed.** A follower's link stalled for 30 ms in every 200. Its readers fell seconds behind, though the link could carry twice what they needed.

**Cause.** Each stall left a queue. `LinkRate` halved its rate for that, and took the rate of that moment for the link's capacity. The next stall came before the rate had recovered.

**Fix.** Suppose that too high a rate made a queue grow by over half of the time that passed. The link then carries less than the first cut leaves, so the queue goes on growing.
If it only shrinks from then on, the rate was not its cause, and the cut is undone once it has drained. Only other nodes' reports count for this, as a round without a reader's sample looks like one without a queue.

**What failed.** Four [earlier rules](../many-hosts.md#the-stalls) judged a queue by its start alone, and so did a fifth: to skip the rest on the plateau after a sudden queue. That was slow on 15 seeds of 16, as the climb back took most of the 200 ms.

**Test.** `IdleLinkTest`, on 16 seeds:

| stall | slow seeds before | after |
|---|--:|--:|
| 8 ms in every 70 | 4 | 0 |
| 15 in 100 | 15 | 0 |
| 30 in 200 | 11 | 0 |
| 80 in 500 | 15 | 0 |

The runs on many hosts were not repeated, and we do not know that this was their cause.

**Cost.** After a stall, a link that really is full has to be probed afresh.
