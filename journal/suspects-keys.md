# Suspects: keys and the operator's files

"Run" means once, on real processes, with three nodes on one busy host. A "stated limit" is in [security.md](../docs/internals/security.md#what-is-not), and would need a new feature.

| suspicion | what was done | outcome |
|---|---|---|
| A forwarding relay can invent its gateways' requests. | Simulated, by `TunnelEndTest`. | True: the leader takes one for the gateway's own, though it refuses a revocation. A [stated limit](../docs/internals/forwarding.md#trust), which the table of roles now repeats. |
| A revoked key with a pass reads from a node that is out of touch. | Run. | True. It got the three messages from before its revocation, none from after, and was ended once the node was in touch. A stated limit. |
| A relay can forge the stream until its revocation has returned. | Simulated, by `RelayKeyTest` and `MulticastTest`. | True, for the stated time and no longer. That any host can read multicast was only read. Stated limits. |
| Shared memory ignores keys. | Run. | `sub` refused a revoked key, but `grep` found a message in the file. A stated limit. |
| One wide key can use up the client table. | Simulated, by `GreedyKeyTest`. | Narrow keys keep their reserve. Quotas on the rest, on the archive and on reading are stated limits. |
| One SoupBinTCP user takes every session; a guesser locks a user out; a deleted file ends no session. | Run. | All true, the second only for a user at the guesser's address. [Stated limits](../docs/internals/security.md#soupbintcp). |
| A flood of inquiries hides a node from `status`. | Run, with 300,000 bad tags in 12 s. | Not at that rate: all seven runs of `status` saw it. A faster flood is a stated limit. |
| Strangers fill a lifeline's port. | Run. | True: 4,095 connections kept a restarted peer from that lifeline. The fail-over still worked. A stated limit. |
| A false death notice unseats a leader. | Simulated, by `FailureDetectionTest`. | Not one that answers. |
| After `key rotate switch`, commits wait for half a second a segment. | Run, with 28 segments of 1 MiB, three restarts and a killed leader. | The longest wait was 0.1 s. The default segment was not tried, and [the wait](../docs/runbook.md#change-the-nodes-key) is only a matter of speed. |
| A flood of fences keeps another take-over out. | Run, with 8,084 in 20 s. | All seven other take-overs got in. |
| A refused subscriber costs a session. | Read. | Its place is checked before its buffers are made. The rest is only speed. |
| The nodes' key can be revoked once it has been changed. | Simulated, by `RenewedKeyTest`. | No longer: [access-251](bugs/access-251-revoke-missed-an-id.md). |
| A node that has missed a revocation expires messages for that key. | Simulated, by `ManualExpiryTest`. | No longer. |
| Revoked keys and renewals fill the table of caps. | Simulated, and run. | [other-674](bugs/other-674-needless-caps-filled-the-table.md) |
| Full tables overflow a checkpoint. | Tested by `ReplicatedStateTest`. | They fit. |
| `key rotate finish` overlooks readers of shared memory. | Run, by `KeyChangesIT`. | No longer. |
| A SoupBinTCP session name from before 0.2.0 opens another client ID. | Run. | As it was issued, it is rejected. Put into lower case, at number 1 and with a key for any client, it opened client 14854 in place of 12. It is then a well-formed name of today, which the relay cannot tell apart. That breaks no promise: each release asks for the name in the last Login Accepted, and the key allows that ID. To refuse it would refuse names that 0.2.0 issues. |
| `key list` calls a key `revoking` that only `revoked-keys` names. | Run. | True, as documented. |
| A byte-order mark, or no last newline, spoils `revoked-keys`. A rewritten file changes its owner. | Run, and tested by `OperatorFileTest`. | No longer. |
| The error for a cluster file in Windows-1252 does not say what is wrong. | Run. | True. It now names UTF-8. |
| A date, or a number with a thousands' dot, is misread. | Run. | `expire --before 20270108` takes a position, and `2.555d` is accepted as a decimal. Both are the documented forms. |
| A capped gateway is told that there is no majority. | Run. | True for messages that are larger than the cap allows in the timeout, which [time out](../docs/runbook.md#cap-a-key). That was [other-773](bugs/other-773-a-cap-was-blamed-on-the-majority.md). |
