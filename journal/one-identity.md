# Telling a cluster from a restored copy of it

A drill has the real cluster's ID, keys and stream, and until it accepts its loss, its history too. Only its founders differ, if the operator has changed `nodes`.
An independent check of 2467017b showed that a drill could [delete real messages](bugs/loss-201-a-drill-reached-the-real-cluster.md) and [stop the real voters](bugs/crash-256-a-drill-stopped-the-real-voters.md).

| question | chosen | rejected, and why |
|---|---|---|
| Who keeps a drill's clients from the real nodes? | The drill's nodes, which pass on no address that only the restored log has. | Clients that compare founders. Released clients do not, and a running client must outlive a founder's new address. |
| What of a standby that is absent at a loss? | It is removed. | Keeping it if the cluster file lists it: a drill's file may, and the standby would carry the drill's list to the real voters. |
| Does a node with a leader take a list from a later history? | From one of its own members, yes. | Never: after a take-over from a site that was only cut off, both sites would go on for good. |
| How does a node with `--accept-loss` hear nodes that are not in its list? | It asks for their state, as `status` does. That needs no slot and no new message, and released nodes answer. | A leader and a history in the greeting. That takes a new wire version, and a slot for each node. |

`Identity` compares founders, stream and history, and says *not yet known* while either side has no stream. The survey and the accounts of archives use it. Greetings and the cold store
still compare its parts themselves.

## What is left

- A client or command whose own cluster file names a real host uses the real cluster. With `added` left as it was, the drill's node refuses to start, but nothing stops the client.
- Before its loss, a drill's node may repair a damaged stride from a real added voter.
- The model of a loss has one standby, but no added voters and no second cluster. The rules for those are argued, and tested in the simulator.
