# access-1046: whoever could write one object in the cold store revoked any key

**Found by** an independent check.

**How it showed.** Two IDs were added to `revoked-0`, with a right CRC. After one follower's restart both keys were revoked for good, and no log said so.

**Cause.** Each node believed those lists at its start, and they had only a checksum.

**Fix.** From version 10 a list has a MAC under the nodes' key, and a node logs each key that it takes from one. An unsigned list counts only when a loss is accepted on a log below that version, or with `--trust-unsigned`.
A log that holds the raise holds every earlier revocation, so nothing is lost by that.

| option | verdict |
|---|---|
| A signature in a second object | Two writes are not atomic, and a torn pair would lose a revocation. |
| Sign at once, whatever the version | A node of 0.3.0 would ignore the list, and might accept a loss without it. |
| Read the lists only at an accepted loss | A forged list would wait for that loss. |
| **Sign from version 10** | Chosen. Below it a node keeps what its unsigned list has, without believing it. Otherwise a wiped node would overwrite the only record before its peer accepts the loss. |

**What is left** is access-1201, with a test that is expected to fail. A loss that is accepted below version 10 still believes an unsigned list, as an earlier release's must keep its keys out.
So does one that is accepted on an empty disk. We expected the log from the store to show the version by then, and it did not, even uncommitted. By reading, the node announces those keys to its peers before it imports that log.
`kestrel restore` copies the IDs of every list to `revoked-keys` without checking a signature. It now prints them, for the operator to check.

**Tests.** `RevocationAfterLossTest.listInTheStoreThatTheNodesHaveNotSigned...` and `unsignedListOfAClusterBeforeTheRaise...`.

**Cost.** A new format of that object. Below version 10, a start without `--accept-loss` no longer takes revocations from the store.

## Every step that cannot be undone

| step | what allows it |
|---|---|
| `key revoke` | an admin key's request, in a session, which takes each datagram once |
| a relay hands a revocation back | a node's MAC of that ID |
| a peer announces one | the nodes' key, and the receiver's challenge |
| `revoked-N` | the nodes' MAC, or the founding of a history as above |
| `revoked-keys` | the founding of a stream or a history, and nothing else |
| `expire` | an admin key, [a challenge](access-1043-a-recorded-order-expired-messages.md), and a majority's confirmation |
| expiry by age or size | the node's own settings, and the start in the log |
| `raise-version`, a change of members | an admin key and a challenge. It spreads only as a committed record. |
| a new stream's version | its founding |
