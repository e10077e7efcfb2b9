# Each founding is a stream with an ID

This closes [loss-1](bugs/loss-1-bare-mount-taken-for-the-store.md) and [hang-47](bugs/hang-47-a-relay-kept-a-later-history.md).

**The problem.** A cluster that is formatted again has the same cluster ID and keys, and starts at position 0. Nothing but its bytes named it. A store, a relay and a subscriber each had a heuristic with a timeout, and nodes and publishers had none.
A folder of the first stream could win an election in the second, and a publisher hung until the new epochs passed the old.

**Options.**

| option | verdict |
|---|---|
| Jump positions at each founding. | Every user would get positions beyond 2^53 on the first day. |
| A token from `init`. | It is copied with the cluster file, so both foundings have it. |
| A token from `format`. | Each node is formatted by itself, and without a store they share no randomness. |
| The checksum of the first batch. | It expires with the first segment. |
| The first leader draws it, and every checkpoint repeats it (chosen). | Any log, backup or cold segment knows its stream. It costs 16 bytes a segment. |

A node acts on the ID only once something is committed, since a first checkpoint can be replaced. Streams of file format 1 all have the ID 1, so nothing is migrated.

| who | what it does with another stream | what this gains by itself |
|---|---|---|
| a store | The identity names the stream. Nodes change nothing there, and stop if it holds segments. | The old comparison noticed only a store that was *ahead* of the log. A new stream that had passed it went on to upload into it. |
| a node | It takes no challenge from the peer, so no other datagram between them is fresh. Nor does it answer the peer's queries. | An old folder neither leads, nor spreads its record of expiry. |
| a relay | It drops its copy and follows, once a source with a leader has the new ID. | Hosts that were given up have the old ID, so the two can now be told apart. |
| a subscriber | It fails at once. One that restarts can name the ID that it saved. | A saved position is no longer served from the wrong stream. |
| a publisher | It ends, and its connection follows no leader of that stream. | It is told why, and its unanswered messages stay *unknown*. |

The ID could have gone into the peers' key, as the history does. But an empty node must talk to either stream, and the key would change in mid-session at the first commit.

**What is left.** If a loss is accepted when not one byte survives, the ID is lost too. A new one would lock the cluster out of its own store, and tell clients "formatted again" in place of "lost". A special ID that follows any stream
but precedes none would make relays follow hosts that were given up. So that stream has no ID, and the old checks by its bytes remain; old copies need them anyway.
A program that saves a bare position, and no ID, cannot be told after a restart.

**A surprise.** The 16 bytes alone, with a constant ID, made two timing tests of the simulator fail on their one seed. In `SlowSequencerTest` the heavy flow fell to 3% of what was offered.

**A subscriber could still be given the wrong stream.** On a busy host, `sub --from 552 --stream OLD` once did not end. Only an offer names a source's stream, and the subscriber acted on it at its next poll.
If the answer to its search came in the same poll, it took the place, and then replaced the user's ID with the source's. A scripted subscriber that runs only every 5 ms was given the new stream's message, with no error.
The earlier scripted test had missed it, as its subscriber was never kept waiting. Reading on found three more ways. Each has a test in `StreamIdTest` that failed first.

| how | what the subscriber got | remedy |
|---|---|---|
| The offer and the answer came in one poll. | The new stream, for good. | Take no place or byte from a source that has offered another stream, and never replace a known ID. |
| The offer was lost. | A place, so `Kestrel.subscribe` returned. The error came later. | Take none before the session's first offer. |
| The last offer came before the node's first commit, and named no stream. | The new stream's first batch. | An offer with no ID and no commit does not count. |
| A relay turned to the new stream within a session, and its next offer was lost. | The new stream's messages, until the next offer. | The relay ends its sessions when it turns. |

The first three are one rule, `FeedSource.hasOfferedStream`. Only a subscriber that had read no batch was at risk, as checksums chain the later ones.
The ID could instead go into every search and demand, as the history does. That adds 8 bytes to each demand, and a subscriber without an ID would still have to wait for an offer to learn one.

**Tests.** `StreamIdTest`, `FormattedAgainTest`, `StoreIdentityTest.clusterThatWasFormatted...`, `MissingOrExpiredTest.relayThatHasSeenALoss...` and `DisasterIT.clientsOfAClusterThatIsFormattedAgain...`.

## The first source decided a new reader's stream

A change of timing made `StreamIdTest` fail: a new subscriber happened to ask the one node on a folder of the given-up stream first. It took its place there,
then heard of the true stream, and stopped with an error. With more luck for that node, it would have been given old messages first. The test had passed only by the order of its sources.

A subscriber that has delivered nothing could turn to the other stream, but that leaves the race to deliver. It could insist on a source with a leader, but a replay must work
without a majority. So a reader that does not know its stream now waits 100 ms for the other sources before it takes a place from one with no leader. Only a replay
that starts in an outage pays that. The test now also asks the old node first. At 943824c8 it failed without the rule, but an independent check found that later timing no longer reaches the rule. If no other source answers, the old stream is still read; a saved stream ID rules that out.
