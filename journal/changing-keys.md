# Caps and the nodes' key, changed without a stop

A cap needed an edit of every cluster file and a restart of every node, which is slow while a gateway runs away. A new key for the nodes was an outage, and every client had to change at the same moment.

## Caps

Reading the file again on a signal would be less code. But a node that was down would keep the old cap, and apply it whenever it led. So a cap is an optional record in the log. `key_rates` still works.

The fair queue had been built once for each leader. Changing it in place needed two rules. All that waits in the burst queue moves to the fair queue, as no session may be in both. And a key whose cap has been removed keeps
going through the fair queue, as only that lets its credit grow back.

## The nodes' key

There are three steps, as in most rotations: accept, use, retire. Any two neighbouring steps work together.

| question | chosen | rejected, and why |
|---|---|---|
| How does the new secret reach the nodes? | In the file. | Through the log: whoever holds a leaked key reads the log. |
| Restart, or reload? | Restart, which the runbook has already. | Eight kinds of thread hold derived keys, and retiring must also end sessions. The cost of restarts is that three voters must all be up. |
| Which root tagged a peer's datagram? | Try the one that worked last, then the other. With one root that is one more test of a field. | The header's key ID is kept for encryption. |
| Which root proves a client? | A new key's ID starts with 24 bits derived from its root. Any other ID belongs to the older root. | Trying both works for a handshake, but a node also issues tickets for a relay that it has only an ID for. The relay and its reader may have different roots. |
| Does a renewed key keep its ID? | No, by the row above. The new ID is derived from the old, so renewing two copies gives one key. | |

An old random ID starts with the new label once in 17 million. `key rotate start` draws again if any key in the register does.

`key renew` checks the file against the old root, and asks the leader whether the key is revoked. Otherwise renewing a folder of keys would let a revoked holder back in. `--shut-out` is off by default because it locks running clients out.

Keyed hashes on disk and signatures in the cold tier were already treated as unknown under another key, so they needed no change. Markers' codes are accepted under either root.

That has a price. At its first start after the switch a node can prove nothing that it loads, and [as leader it would replicate nothing](comparing-unproven-bytes.md) until its peers have confirmed it all.
`status` did not show that, so the next restart could hand over to such a node. `status` now has a remark, for which the procedure waits.

Three drills on a busy host, each with nine restarts and three crashes of the leader, lost nothing. Their longest waits were 1.8 s, 2.6 s and, with that remark, 0.1 s. The first fell in a period in which the measuring process
also parsed another client's record. The second is unexplained, as its logs were not kept. It may be this wait or the host: in the third drill the remark was always gone before `status` looked.
Accepting the tail's hash under the previous root would remove the wait, and has not been tried.

A tenth of the simulator's runs now have two roots, with a new draw at each start of a node, while an operator sets a cap and reads it back. `-Dsim.keyChanges=1` makes that every run.
