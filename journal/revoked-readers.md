# What a revoked key may still read

**Problem.** A feed looked for revoked keys only when it let a reader in, and at its sweep, ten times a second. An independent check revoked a key while a follower was down or paused. On its return
that node let the key in, caught up past the revocation, and sent it up to 48,855 later messages. We had believed that the sweep left a gap of 100 ms; a node that catches up covers far more of the stream in that time.

| option | result |
|---|---|
| Sweep more often | Not built: it narrows the gap, and does not close it |
| Admit nobody while the node is out of touch with a leader | Not built: it would keep the earlier messages from that key too, but end every new replay from a node that is cut off |
| **Look at each send, after reading the commit position** (1d8fb5f) | The ledger has the revocation before anything later is published. No later message in seven cases, on each of two commits |

The price is a look-up for each datagram, which we did not time alone; [replays](capacity-history.md#replay-from-disk) were no slower than before, within much noise. A node that has not heard of the revocation still
serves what came before it, as it did once in those 14 cases. A reader then found that a fresh copy forgot the revoked keys until its first checkpoint, so it now publishes nothing until then (e3c8d47). `ReplicaTest` holds that.

**Earlier messages.** The check of 2d894bc saw a revoked key read 1,000 earlier messages in two of those seven cases. That was a limit which we had written down, but the promise is that only the holder of a key gets in. Asking the leader
about every session would close it, and would end reading without a majority. So a feed that has started, or was paused for over a second, now waits until it is current, or for 2 s (`Absence`). After a pause it also waits two leases, because the
heartbeats that queued up make it seem current. A node that stays out of touch for longer still serves what it has. `RevocationTest` has both returns, though only one of them fails without the wait. All seven cases held in the next check.
