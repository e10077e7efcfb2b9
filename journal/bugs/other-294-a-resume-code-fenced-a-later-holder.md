# other-294: a replaced gateway's resume code fenced a later holder

**Found by** an independent check of 2467017b.

**How it showed.** After about a thousand openings of one client ID, the holder had the code of an earlier gateway. `Kestrel.resume` with that code fenced the holder.

**Cause.** Each gateway drew its 19 bits at random, and the leader compares nothing else.

**Fix.** Codes count up. The leader lets a gateway replace another only with that one's code plus 1, and tells it the holder's code if it has any other. So a code recurs only after 524,288 take-overs.
The generation alone would not do as a code, since a freed ID and an accepted loss use generations again.

**Test.** `FencingTest.gatewaysThatReplaceEachOtherNeverShareAResumeCode`.

**Cost.** A take-over takes three round trips, not two. `OPEN` has one more option, which an older leader ignores.

**The fix's own bug.** An independent check found that the third request gave its wait as of then, but with the earlier ticket. The gateway then counted as a round trip older than it was, and an older one could fence it.
The wait now stays with its ticket (`FencingTest.openingThatBeganOverARoundTripEarlierDoesNotFenceADistantTakeOver`).

**What that left,** until [a resume named its holder](../a-gateway-that-was-told-more.md#a-resume-names-its-holder). The count starts again at random where no gateway is replaced: after twins, a freed ID or an accepted loss. It also does so with a client or leader of 0.2.0. Two gateways on either side of such a break share a code once in 524,288 times.
A twin's token has no room for the count, so closing the first break needs a new field in every fence and checkpoint. `Kestrel.resume(holder, firstSeq)` is exact.

**Tried.** The client took its ticket's generation as its code. That closed the break at twins, but two tests of resumption failed, which was not traced.
It was dropped as generations are used again after a freed ID or a loss, so codes would repeat there regularly, and not once in 524,288 times.

No rule can close the break at a loss: nothing that survives shows which codes the lost part gave out, and a gateway of 0.2.0 may draw any.
