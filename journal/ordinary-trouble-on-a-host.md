# Ordinary trouble on a host

An independent check tried other systems' bug reports here. Four of them needed no failure of ours, only a host that changed.

| what happened | options | the choice |
|---|---|---|
| A dead node's name still had an address that a living node had been given. Every program refused the cluster file, as the two "would share ports". | Drop the check; or check only the file's text. | Only the text can clash, with `localhost` taken as its address. `doctor` warns of the rest. Peers already prove their ID in the handshake, so the wrong address is only a silent node. |
| A host got a new address, and its node ran on, unreachable and silent. | Bind every socket again; listen on all addresses; or exit. | Exit, once the old address is gone and the name has another of this host's. Binding again would add a second life to some twenty sockets, for what a supervisor does in 2 s. If only the address is gone, the node warns and stays, since a link that flaps must not cost a restart. |
| `doctor` passed a `shared_memory` that the node could not write, and knew nothing of a container's memory. | | It checks both. The JDK reports a container's limit. |
| The table of client IDs filled without a word. | Free old IDs; or warn. | A gauge and an alert. Freeing an ID would forget its last number, and so allow a message twice. |

The check's own scripts, with real processes in network namespaces, now hold for all four, once each.
A collector in `JAVA_TOOL_OPTIONS` also stopped every node. The launcher now turns all collectors off before it names its own.
