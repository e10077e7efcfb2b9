# For a C gateway, the relay decides

## The problem

The library had the deadlines and the next number, and the relay had a publisher with a timeout of a day. So a timeout changed what the caller was told, and nothing that the relay did
([hang-1071](bugs/hang-1071-a-c-gateway-never-recovered.md)). The relay also gave its publisher every offer in the ring, of which that kept copies ([crash-1054](bugs/crash-1054-c-twins-on-a-full-cluster-ended-their-relay.md)).

## The rule

The region holds facts: each offer's deadline, the gateway's timeout, its first offer, and the credit. `Offers` decides from them. The library still reports a timeout itself, since it must when no relay runs.

| option | verdict |
|---|---|
| Give the relay's publisher the gateway's timeout | Each message that times out is copied to the heap, and go-back-N offers an old retry again for ever. |
| Lower the library's `last_unknown` at a refusal | Ends the hang, but an unknown message would still not get in by itself, as it does in Java. |
| Free offers out of order, and pass every outcome on as Java gives it | The same outcomes in every case, but the ring needs holes, and a second layout for the libraries of 0.3.0. |
| **Keep the ring in order, and have the relay heed the deadlines** | Chosen. It mends the libraries of 0.3.0 too, which write the deadlines already. |

So one difference remains. Behind a message that has timed out on a full cluster, Java refuses a new message at once. In C it waits, is unknown after its timeout, and gets in when there is room.

## A refusal can cross a timeout

The relay may refuse a message just before its deadline, and be frozen before the library sees that. Its caller is then told *unknown*, and the message would be freed all the same.
A margin does not help against a freeze. A compare-and-set on a shared word would leave the library waiting for a frozen relay's record.
So a refusal names its offer, and the library ignores one that comes too late, with those behind it. After a run of refusals the relay waits until the library has read them, and goes on from the first offer that it still has.
`CGatewayIT.refusalThatCrossesItsMessagesTimeoutIsIgnoredAndTheMessageGetsIn` makes that happen, by hiding a deadline from the relay.

A message behind one whose refusal did reach the caller is freed whatever its deadline. It could never get in, and the library takes no offer until it has gone.

`last_unknown` is gone. `is_draining` stays: an offer must be pushed back in the very call that follows a refusal, or each new message would be refused for the gap, and the ring would never drain.

## An old retry

The first design gave a retry up at its deadline. But the messages just behind it have deadlines microseconds later, so the library would have timed them out before their outcomes came.
The relay gives it up a sixteenth of the timeout early.

## The heap

A publisher that keeps no copies was rejected, as a twin's safety rests on them: none of its messages may pass one that has yet to be compared. Instead the relay bounds what is in flight by what its copies would weigh,
and after a failure starts again with one message, as TCP does. The bound alone would do for the heap, but a hundred twins would then each copy 3.5 MiB every 20 ms.

## The layout

The region keeps its version. Each new field is where 0.3.0 has zeros, and each side takes 0 to mean that the other is of that release. So either may be upgraded first.
