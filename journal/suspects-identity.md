# Suspected bugs in members and accepted losses

An independent check of 2467017b left these suspicions. *Run* means in the simulator.

| suspicion | what was done | outcome |
|---|---|---|
| A stream with no ID, after a loss of every byte, passes for another. | Run, with a `format` under a gateway and a subscriber. | The subscriber was told. The gateway was not: [hang-503](bugs/hang-503-a-stream-without-an-id-hid-a-format.md). |
| An emptied node takes the list of a forgotten voter of an earlier stream. | Run, with five wipes. | It did not show. The node's cluster file did not list that voter. |
| A peer founds a history after the node with `--accept-loss` was stopped. | Run on three nodes, killed 8 to 9.9 s into the wait. | It showed from 9.6 s on: [loss-611](bugs/loss-611-a-dead-nodes-offer-founded-a-history.md). |
| Without a cold tier, wiping the one survivor just after a loss ends sealing. | Run on one seed, at the first commit and 3 s later. | Sealing went on. Expiry waits its documented hour on new folders. |
| A standby that is left out holds more than a longer log. | [Modelled](../verification/model/README.md#accepting-a-loss). | The rule holds, and fails without the comparison of epochs. |
| A late `--from-backup`, one node at a time, does nothing. | Run on three rolled-back nodes. | It showed: no history began, and each node warned. [A stated limit](../docs/internals/recovery-cases.md#back-up-a-data-folder): an unannounced rollback breaks an assumption. |
| A current folder joins old copies that have recycled past its end. | Run on one seed, for 10 s, with expiry by size. | It did not show. The node stayed recovering, and kept its log. |
| The last surviving messages move at a loss. | Run, with the loss just after 20 acknowledgments. | All 20 moved, and none was gone. That is meant. Otherwise a position is used twice, as `accept-late-jump` shows. |
| A position saved without its stream's ID resumes in a new stream. | Run, after a `format`. | It does if a message starts there, and is an error otherwise. A stated limit. The position alone cannot show it. |
| One old heartbeat makes a node drop `--accept-loss`. | Run, with the flag given 0 to 300 ms after two disks were wiped. | It did not show in five tries. By the code, a peer's word still can do that; the flag must then be given again. |
| After a power loss in mid-removal, the election waits for the removed node. | Run, with the loss 0 to 30 ms after the change was appended. | It waited in the four tries up to 1 ms. Nothing was lost once that node ran on an empty folder. [A stated limit](../docs/runbook.md#replace-a-dead-host). |
| `status` says of a new cluster that its version is "still 7". | Seen on real processes. | True, and left so. Raising the version at a founding would shut out programs of 0.2.0 unasked. [The manual](../docs/runbook.md#upgrade) now says so. |

Not tried: a second restore with a bare `--accept-loss`, beside a node that stopped exactly at the founding log's end, while the node that went on is absent; a majority of a replaced host and one ignorant voter after two removals; a wrong seal on the last copy; a node whose own name moves; and an upgrade beside one node of file format 1.
