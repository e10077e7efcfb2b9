# wrong-121: after an accepted loss, a resumed gateway carried on untold

**Found by** an independent check of the fix for [wrong-87](wrong-87-a-gateway-was-not-told-of-its-loss.md).

**How it showed.** As there, but the standby was resumed after its 20 messages, as a relay does whenever a SoupBinTCP client reconnects. The 20 were gone, and its next message was sequenced after a predecessor's 50.

**Cause.** A publisher counted only the messages since its latest fence as its own. With none, it opened again as a new publisher, if the client's last number was high enough.

**Fix.** After a loss, a resumed publisher whose client has messages opens again only as a resumption. If the surviving holder has its resume code, the surviving messages are its own, though [perhaps not those that were acknowledged](wrong-125-an-earlier-session-hides-the-loss.md). If not, its first fence is gone, and so is all that it had sent, and it ends as `LOST`.
A leader now marks that denial with the value -1, which no earlier client reads.

**Test.** `AcceptLossTest.resumedPublisherIsToldOfItsLostMessages`; `resumedPublisherThatLostOnlyFencesCarriesOn` holds the other side.

**Cost.** Such a publisher also ends if it had sent nothing, as it cannot know that; its reason says "any messages". An earlier release's leader does not mark the denial, so the publisher is then told that it is fenced.
A gateway that was opened anew is a new publisher, and is not told of what its predecessors had sent.
