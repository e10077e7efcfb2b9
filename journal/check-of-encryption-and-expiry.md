# An independent check of encryption and expiry

It covered [encrypted datagrams](encrypted-datagrams.md), [expiry in the log](expiry-in-the-log.md) and the [new rule for seals](telling-a-fork-by-its-bytes.md). It found two faults, both around the upgrade.
Its verdicts on changed tests are in [their own entry](tests-changed-for-0.3.0.md).

## Expired messages came back in the middle of an upgrade

The earlier release gave an order while node 2 was down, and node 2 returned with 0.3.0. Until the raise, even with every node upgraded, a replay gave the 779 expired messages again, from some nodes and not from others.
Then one of the order's two holders had its disk replaced, and copied the messages back. Only a follower now had the order, so it was never logged, and three nodes of four kept the messages for good.

| option | verdict |
|---|---|
| An upgraded node takes an older peer's word | That is [loss-854](bugs/loss-854-a-running-node-takes-a-forks-order.md) again. |
| The raise logs an order that one follower has | It may be a fork's, which the earlier release took. The messages would also still be served until then. |
| **An upgraded leader logs such an order at once, on the same evidence as after the raise** | Built, by deleting two conditions. Older nodes skip the record, and an accepted loss already wrote one at version 8. Only a *new* order needs the raise. |

On real processes the messages now go as soon as such a leader is elected, and the replaced disk does not get them. We also took every node back to the earlier release with that record in the log, wrote on, and upgraded again: the stream was whole.
What remains is the time for which the leader is of the earlier release, or lacks the order while no upgraded majority has it. The changelog says so. Bringing every node back before the upgrade, as the runbook asks, avoids it.

## Copies of the folders let older programs back in

Only `kestrel restore` marked a folder as requiring encryption. We raised a cluster, put back copies of its folders from before the raise, and accepted the loss with `--from-backup`. An older gateway that had been shut out published in the clear again.

| option | verdict |
|---|---|
| Mark a folder at any start with `--from-backup` | Greetings spread the requirement. One node that is put back in the middle of an upgrade would shut the older programs out of a running cluster. |
| Mark it at every accepted loss | A take-over in the middle of an upgrade would lose its older gateways, though nothing was restored. |
| **Mark a folder that was started with `--from-backup` when it founds a history at version 8** | Built. `kestrel node --allow-unencrypted` says otherwise, and also takes a mark away. |

A take-over, or a loss accepted from the cold tier alone, still goes on at its log's version. That differs from the cluster's only if the raise itself was lost.

## The cipher's code

It was read against RFC 9001 and WireGuard's rules. Nothing in this table was attacked on a network.

| question | what the code shows |
|---|---|
| A key and a nonce twice? | No. Each handshake has its own random ID, and takes one `Welcome` for each attempt. Servers' nonces, salts and groups' keys come from `SecureRandom`. A relay's thread closes a session before it queues it for another. A group's key is drawn anew with each change of form. |
| Payload in the clear? | Apart from a version probe and a relay's forwarding of tickets, all leaves through `Wire`, whose one readable path is shut by the raise. |
| Plain text before its tag? | No. It lies in the wire's own buffer, to which the reader turns only after the tag. Tools' requests are read twice, and the first reading uses only the grant. |
| A replay that changes state? | Only harmlessly. `FeedBalancer` looks at a `Demand` without the window, so a replayed one can move a reader to a lighter thread, as the next true one would. |
| Talked down after the raise? | Not a session. But a tool whose first answer comes from a node that has yet to hear of the raise sends readable copies of its request until another node answers. Those hold nothing of the stream. |
| One subscriber forging another's stream? | No, unless they share a key file. |
| A revoked relay and the group? | A revocation counts when it is appended, and the sender looks after it has read the commit position, so nothing later goes under the old key. |
| Cost of forgeries? | One derivation each, in a spare slot of a table of fixed size. |
| The bindings to OpenSSL and libgcrypt? | Each range is checked before the call, and each result after it. `AesGcmTest` became stricter with the second. |

## Expiry, as an operator

Each ran on real processes, with 3,000 messages of 4 KB, and each replay was compared with the acknowledgments.

| case | result |
|---|---|
| A revoked admin key | Refused, and nothing went. |
| A voter and a standby down, with a cold tier | Both were named, and deleted exactly that much on their return. |
| The cold tier's copy | It was served for about 15 s more, and for about 40 s across an upgrade's restarts. The earlier release lags too, and `expire` says that this part is in the background. |
| A backup from before the order, beside the store | The loss was refused with its question. `drop` and `keep` each held through a restart and the hand-over of the store, and `keep` uploaded the segments again. |
| A full `disk_budget`, upgraded but not raised | We suspected a deadlock, as `expire` needs the raise and the raise needs a commit. There was none: the raise fits in the room kept for records, also with the budget lowered below what was in use. |
| An order of the earlier release, with and without a cold tier | See above. Nothing after the order went in any run. |

Not tried: a file system that is really full, and forks on real processes. The rule for seals was checked only through its journal entry and its tests.
