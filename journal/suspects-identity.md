# Suspected bugs in members and accepted losses

An independent check of 2467017b left these suspicions. *Run* means in the simulator.

| suspicion | what was done | outcome |
|---|---|---|
| A stream with no ID, after a loss of every byte, passes for another. | Run, with a `format` under a gateway and a subscriber. | The subscriber was told. The gateway was not: [hang-503](bugs/hang-503-a-stream-without-an-id-hid-a-format.md). |
| An emptied node takes the list of a forgotten voter of an earlier stream. | Run, with five wipes. | It did not show. The node's cluster file did not list that voter. |
| A peer founds a history after the node with `--accept-loss` was stopped. | Run on three nodes, stopped 8 s into the wait. | It did not show. |
| Without a cold tier, wiping the one survivor just after a loss ends sealing. | Run on one seed, at the first commit and 3 s later. | Sealing went on. Expiry waits its documented hour on new folders. |
| A standby that is left out holds more than a longer log. | [Modelled](../verification/model/README.md#accepting-a-loss). | The rule holds, and fails without the comparison of epochs. |
| A late `--from-backup`, one node at a time, does nothing. | Documents read. | [A stated limit](../docs/recovery.md#back-up-a-data-folder): an unannounced rollback breaks an assumption. |
| A current folder joins old copies that have recycled past its end. | Documents read. | The same limit. |
| The last surviving messages move at a loss. | Model and documents read. | Meant. Otherwise a position is used twice, as `accept-late-jump` shows. |
| A position saved without its stream's ID resumes in a new stream. | Code read. | A stated limit. The position alone cannot show it. |
| One old heartbeat makes a node drop `--accept-loss`. | Code read. | Its own does not, but a peer's word still can. Nothing is lost, and the flag must be given again. |
| After a power loss in mid-removal, the election waits for the removed node. | Documents read. | [A stated limit](../docs/members.md#replace-a-dead-host). |

Not tried: a majority of a replaced host and one ignorant voter after two removals; a wrong seal on the last copy; a node whose own name moves; and an upgrade beside one node of file format 1.
