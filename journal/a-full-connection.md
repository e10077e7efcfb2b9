# A full connection: who waits, and where

**Problem.** Two independent checks held publishers back for minutes with [a slow store](slow-store.md), which no test of ours had done. One ID of five on a `Connection` got nothing in for 61 s, each time
with a message of 26 to 64 KiB. And `pub` had messages refused unsent, though the cluster was moving. Both faults were in the client.

## Who gets freed room

Answers free the outbox a few hundred bytes at a time, and a small message took that before a large one could fit.

| design | result |
|---|---|
| first come, first served | the large one starves |
| once one is pushed back, every message needs as much room as it did (21eb4bd) | Our test passed, but only because it offered the large one first. A reader saw that a small one which offers first, as from its listener, still takes the room |
| a queue of claims, cleared when the outbox is empty | Not built: one poll can empty the outbox, and a greedy publisher then fills it before the others are asked |
| **one claim, for the pushed-back publisher that was served longest ago** (2ae71ec) | Beside one that takes all room and offers first, the other gets its turns; without the claim it fails `SharedConnectionTest` at both sizes |

A publisher need not offer its message again, so a claim lapses after a second. That is its price: for so long, up to 64 KiB of the outbox may lie unused. A connection with one publisher behaves as before.

## Where a gateway's caller waits

`Gateway` had a waiting room of 256 KiB in front of the outbox of 1 MiB, and a message's time runs from the call. At 130 KB/s that room alone took 2 of the 5 s, so any trough timed a message out unsent. With
explicit numbers, all behind it were then refused as skipping ahead. We had spent many runs tuning the server's ration against those troughs, when the queue added nothing but delay.

Now no more may wait than the outbox will take. Beyond that the caller is held with its one message, which is refused only if no room for it is freed in a whole timeout. We did not report such a message as unknown and
send it anyway: memory would have no bound. Nor did we size the outbox by its delay, so under lasting overload its messages still time out as unknown, and get in later.

The caller used to wait on a semaphore *before* its message was queued; now it queues first. That also mended two faults that a check found in the old code on the same day. Outcomes came up to 4.8 s late, we think because a message could be queued behind
one with a later deadline. And `close` hung for good if a callback published while the room was full.

**That is not enough.** The next check put a runaway thread beside modest gateways on one `Kestrel`, with a store of 1 MB/s. Each got its turns, but every message waited behind the runaway's megabyte, and
none was acknowledged in time for 21 to 56 s. The outbox needs a bound in time: no more than the cluster has lately answered in a fraction of the timeout. That has [since been built](queues-bounded-in-time.md).

**Found by looking at `top`:** a pushed-back offer marked the connection as due, so its owner never slept. Many processes ran at a full core each; we took them for the held-back `pub`s, and so for much of the load in our own runs.

**What to learn from it.** A queue in front of a full queue only spends its messages' time. And write the test of fairness in the order that is worst for the victim.
