# What a revoked key may still read

**Problem.** A feed looked for revoked keys only when it let a reader in, and at its sweep, ten times a second. An independent check revoked a key while a follower was down or paused. On its return
that node let the key in, caught up past the revocation, and sent it up to 48,855 later messages. We had believed that the sweep left a gap of 100 ms; a node that catches up covers far more of the stream in that time.

| option | result |
|---|---|
| Sweep more often | Not built: it narrows the gap, and does not close it |
| Admit nobody while the node is out of touch with a leader | Not built: it would keep the earlier messages from that key too, but end every new replay from a node that is cut off |
| **Look at each send, after reading the commit position** (1d8fb5f) | The ledger has the revocation before anything later is published. No later message in seven cases, on each of two commits |

The price is a look-up for each datagram, which we did not time alone; [replays](../docs/capacity.md) were no slower than before, within much noise. A node that has not heard of the revocation still
serves what came before it, as it did once in those 14 cases. A reader then found that a fresh copy forgot the revoked keys until its first checkpoint, so it now publishes nothing until then (e3c8d47). `ReplicaTest` holds that.
