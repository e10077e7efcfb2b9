# How a publisher ends

## A fenced gateway was told *unknown* for ever

**The problem.** The README's example retries what is *unknown*. An independent check fenced such a gateway, and it never stopped. The same held after a loss, a revocation
and a close, and the example engine told them apart by comparing English sentences.

| option | verdict |
|---|---|
| A fourth `Outcome`, or a third component of `Unknown` | Existing switches and record patterns would not compile. |
| Call it *refused* | False: the message may be in the stream, or a standby may be sending it ([wrong-4](bugs/wrong-4-refused-but-in-the-stream.md)). |
| Throw | `publishAsync` promises a future that never fails. |
| `Gateway.hasEnded` and `endedBy` | Built. By itself it lets a new program stop at any end, but an old one still loops. |
| Let the leader compare an ended gateway's retry | Built. By itself it ends the old loop, and tells the owner which orders are live. |

Such a retry carries no token, so it cannot be taken. If its number is free, it is refused only when the gateway had chosen that number, since then no other process has the message.
A revoked or closed client cannot ask, so its messages stay *unknown*.

## An accepted loss ends every publisher

**The problem.** Publishers tried to work out whether they had lost anything, and opened again if not. Three fixes later, [wrong-16](bugs/wrong-16-wrong-reasons-after-a-loss.md) and
[wrong-125](bugs/wrong-125-an-earlier-session-hides-the-loss.md) were still open, and [wrong-87](bugs/wrong-87-a-gateway-was-not-told-of-its-loss.md) could report a loss as a conflict.
What would tell the cases apart is in the part that was lost.

**The rule.** A fence names its history, and its holder counts only in that one.

The first design was a record that voids every token. It needed an undo for the whole table, and a leader that appends it before serving. Comparing two IDs needs neither.
A checkpoint has room for one ID only, so it saves holders of earlier histories as nobody.

That alone leaves a hole for twins. Their tokens are generations, which are used again after a loss, so an old twin passed for a new one. The token now has a hash of the history too.
The model shows each half by itself: `pub-any-history` and `pub-bare-token`.

**What it deleted.** The reopening in `Publisher`, `Opening` and `Requests`; the notice of a take-over, with its rate limit in each lane; and the question that every idle publisher asked each new leader.

**Costs.** Gateways that lost nothing must open again too. One that had been replaced is told of the loss, not of its fence, so the reason warns against opening it again.
Fences of format 1 name no history, so in a cluster that has ever accepted a loss, the upgrade ends their holders too; only a resumption notices.

**Tests.** `EndedGatewayTest`; in `AcceptLossTest`, the two that were known issues, and `twinFromBeforeALossDoesNotPassForTheNewTwinThatHasItsGeneration`.
