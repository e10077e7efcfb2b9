# Members in the log, and standbys

An independent check tried the runbook as a new user would. A new address was an outage, growing from 3 to 5 was refused, and a recovery at another site lost 54,080 of 120,000
messages, because the cold tier takes only full segments. The list of members was in the cluster file, in the peers' key and in the store's identity.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| IDs are never reused, but arrays by node have 8 slots. | A slot is the ID modulo 8, and a new member gets the lowest unused ID whose slot is free. Datagrams carry the ID, so a removed node cannot pass for its slot's next tenant. | A table from IDs to slots would itself have to be agreed before any datagram could be read. |
| The list is in the peers' key and the store's identity. | Those keep the *founders'* list for good. It only names the cluster. | A key for each list would cut off exactly the nodes that most need to hear of a change. |
| What settles a change? | The marker that already restates each commit. Until a node knows a list to be committed, a unanimous election needs both lists' voters. | A record of its own would say the same thing. |
| How does a stale or removed node learn? | Each greeting has a version, and is answered with any later committed list. A node whose log lacks that list cannot stand. | From the log alone: it would ignore a leader that it has never heard of. |
| How do clients learn? | In the sessions that they have: an optional answer to publishers, and a datagram to readers whose demand shows an old version. | Polling: 4,000 gateways would use up the 4,000 checks of keys a second that the consensus thread allows. |
| How is a change asked for? | A datagram to the consensus thread, with a challenge and the expected version. | A request through a lane would add a branch to the messages' path, and has no room for a verdict such as "not level yet". |
| May a leader remove itself? | No, it hands over first. Nor is any node sent the record of its own removal. | In Raft, a node that holds its uncommitted removal must still be able to lead. Otherwise, with four voters, the leader's death leaves no winner. |
| A node has ports for 5 replicators, and needs up to 7. | Slots 5 to 7 take the ports of the last three lanes. | Sharing a thread would let a standby delay a voter. A port chosen by the kernel would not pass a firewall. |
| How do standbys take over? | `--accept-loss --voters`: the existing founding of a history, among the named nodes. A version counts on from the history's ID, so the new list outranks any of the old site. | A separate tool would repeat the choice of the longest copy, the jump and the report. |

An ordinary accepted loss now refuses to go on while a standby that answers holds more than any voter. It would otherwise give those messages up without a word.

**Admission numbers must survive a change.** A replaced host is ignored because a majority without it has saved a higher number. Two removals could leave a list in which that host and one
ignorant voter are a majority. So a change needs the new list's voters that are not ready, plus any one more, to be no majority. *Ready* includes having saved every number. This is argued, and is not in the model.

## What the checks found

- The simulator changes members in a fifth of its runs. With changes in every run, 1 of the first 150 seeds failed. After a power loss of the voters, a standby answered their roll call in the cold store.
  Voters do not ask standbys whether they are cleared, so they took it for a clone and stopped uploading. The same trace showed standbys uploading while no voter was fit. Now a standby does neither.
- The next 500 seeds had 3 failures. In one, every founder's slot had been reused, so a cluster file named no voter and a count was 0. In two, a removed node's last datagram left just after it had withdrawn its witness.
- A scripted test found a loss. Three voters on empty folders accepted a loss within 120 ms, before their standby's next greeting, and so gave up all that it held. A node now waits for two rounds of greetings, and for every member that it knows.
- The model shows a limit. Just after 4 voters become 5, two restored disks and two voters that never got the change are a unanimous old list. No rule can help, as those four have no trace of the change. It is now a stated assumption.

## A standby across 80 ms

The peak is about 275 MB/s, so 22 MB are on their way at 80 ms. The sender's window ended at 4 MiB and the follower's at 8 MiB, which allows 52 MB/s. A standby's windows now go to 64 MiB, both live and in a catch-up,
and start at 4 MiB, because each doubling costs a round trip. Voters keep their windows, so a cluster without standbys sends as before.

The consensus thread does not wake a standby's replicator, which polls every 400 µs instead. A standby's delays are no signal to the link's scheduler, and its catch-up reads the disk as a relay's replay does.

The runs below had three voters and a standby on one shared host, on tmpfs, at 2M messages a second from 8 sockets. The standby's own cluster file had `delay = "80ms"`. Each is a single run, and other work
on the host varied greatly, so they do not show what each change gains by itself.

| build | host | fault | result |
|---|---|---|---|
| large windows | busy | none | It fell out of memory, and copied at about 190 MB/s. The lag grew to 4 s. |
| and a gap is asked for once a round trip | quiet | none | The lag was 66 ms throughout. Nothing was lost, so the change itself played no part. |
| the same | quiet | paused for 1.5 s | The catch-up overflowed the socket again and again: 80 MB of repairs in 940, and a stall of 1.3 s for a reader's allowance of repairs. About 150 MB/s. |
| and no such allowance | overloaded | the same | About 40 MB/s, probably because the disk's scheduler gave way to the log's slow writes. |
| and paced at 600 MB/s | overloaded | the same | 370 MB/s with no loss for 2 s, and then 40 MB/s while commits were late. |
| the same | busy | the same | About 240 MB/s, with 4% of repairs. The lag stayed near 4 s. |

So a level standby keeps up, but a catch-up at the peak across 80 ms has not been shown to finish. The next things to try are a quiet host, and a pace that follows the receiver's rate.

Promoting a near standby and removing a founder at the peak, on the busy host, left a longest gap of 73 ms, with no election.

## The model's bounds

With five nodes, searches of two epochs with a power loss and a log of two or three entries had not finished after 13 minutes on a busy host, and were stopped. So `members-shrink` and `members-six` cover one change each, and only `members-3-4`, `members-grow`, `members-4-5` and `members-rival` have room for two.

## Two elections that nobody could win

Seeds 6003674 and 6006693 both ended with every voter recovering and no leader (hang-183). We guessed at one cause. There were two.

**A removal was made known before its commit was on any disk.** All power failed 2 ms after the commit, and before the marker that restates it. The nodes then needed the old list's voters,
but the operator had been free to retire the removed one.

- We first thought of letting the new list suffice when all its voters hold the record. That loses data in Raft's "figure 8": a later leader of the old list overwrites the record on two nodes, which are then both restored.
- Instead, a list is told to clients, operators and the removed node only once a marker that states its commit is committed too. A change takes about 20 ms longer.
  The simulator's operator now keeps a removed node until it has been told of the removal. Before, it gave the node up at a commit that nobody had reported.

**A standby had the latest log.** One voter held an uncommitted promotion. A later leader's marker reached only the standby's disk before the power failed. The voter needed the standby's vote, the standby refused
because its log was ahead, and no standby can lead. Such a log proves that the promotion was never committed, so the standby now grants, without standing. The old list's voters must still all grant, and the model holds with that rule.

A sweep of 1,000 seeds that all change members then failed three more.

- In 6300610 a new node began to copy before it had heard the present list, and kept the founders as its sources after the last had gone. A copy now takes new sources whenever the list changes.
- In 6300928 a reader got no more turns, which had nothing to do with members. A feed's round started after the last reader that had sent. Once readers had left, that start lay beyond the list, and the round could end early for good.
- In 6300446 a reader that was tied to one node was told that the stream's start was missing there. That was true, as a slow voter still kept more, so it had not expired. [The checker was wrong](check-of-fix-snapshots-and-elections.md#where-the-check-was-wrong-and-not-the-system).
