# An independent check of clients' records, on 0.3.0

Release 0.3.0 replaces a publisher's queues with [one window](one-window-of-numbers.md), the search for old retries with an index, the datagrams' tag with AES-GCM,
and expiry's gossip with [records in the log](expiry-in-the-log.md). It also adds invariants that stop a node. An independent check, which wrote none of that,
recorded what real clients sent and were told while real nodes failed, and held each record to the promises.

**No record broke a promise, and no node stopped by itself.** One error message was wrong, one latent flaw was found by reading, and one test had become weaker. All three are mended.

## What is promised, and what judged it

| promise | what the record must show | judged by |
|---|---|---|
| 1. A sequenced message stays | Every acknowledgment has its position and bytes in the final stream, through changes of members too. Expiry takes only what was ordered. | all three |
| 2. Everyone reads the same stream | Subscribers, relays and a replay from each node agree, with no gap. Positions rise, and time never goes back. | all three |
| 3. At most once, and in order | Each number is there once, in order. A retry gets the first position, and other bytes are refused. One copy at most is called new. An opening learns the last number. A twin that differs is shut out. | all three |
| 4. A slow subscriber is told | Notices alternate, and the reader goes on with no gap. How soon it is told was not judged. | outside checker, chaos |
| 5. An honest answer | Every offer has one outcome, in turn. What is refused is absent, and the stream has only what was sent. | all three |
| 6. A disk is not trusted | Wiped, old, rolled-back and damaged disks change nothing above, and their nodes return unaided. | all three |
| 7. Overload pushes back | A full archive refuses honestly, a cap holds, and a runaway breaks no other rule. | audit, chaos |
| 8. Only a key gets in | Foreign, altered, lesser, revoked and retired keys leave nothing in the stream. | audit |
| An upgrade needs no outage | All of 1 to 3 and 5 while releases are mixed. The version is raised only after the last old node and client. | outside checker, audit |

The three are [the audit](../verification/audit/README.md), `kestrel chaos`, and an outside checker that uses none of Kestrel's code and is not in this repository.
Its gateways use both APIs over UDP, shared memory and a forwarding relay. They send each unknown outcome again after 100 ms, and now and then an acknowledged number, new or old,
with the same or other bytes. It had no twins, so three were added for each of four client IDs: a prompt one, one on the plain API, and one that sends in bursts, up to 9 s late.

## Runs

Each was made once, one cluster at a time, at 2,000 to 4,000 messages a second, on 32 cores whose load was 30 to 220. So they say nothing of speed.
The first two rows and three of the audit's scenarios ran on 9df89a33 just before it was rebased.

| run | build | messages | duplicates told | conflicts | unknown outcomes | result |
|---|---|--:|--:|--:|--:|---|
| 3 nodes, 100 s: kills of one and of all, pauses, wipes, a reboot | 9df89a33 | 338,630 | 109,065 | 631 | 51,143 | held |
| upgrade from f74c9c26, 105 s | 9df89a33 | 217,388 | 92,512 | 1,310 | 21,695 | held |
| 5 nodes, 110 s: those faults, cuts, and three orders to expire | 9df89a33 | 318,063 | 114,674 | 514 | 43,123 | held |
| `kestrel chaos --seconds 70 --rate 2000 --seed 21`: a one-way partition, an old copy, a runaway | 9df89a33 | 203,493 | 6,013 | 430 | 31,376 | held |
| 5 nodes, 70 s, with a disk rolled back and one order | e1d8bbdd | 201,245 | 63,149 | 386 | 7,695 | held |
| upgrade, 85 s | e1d8bbdd | 169,590 | 75,576 | 940 | 23,798 | held |
| upgrade, 85 s | 5f064074 | 168,691 | 75,786 | 932 | 21,382 | held |

In an upgrade, clients of both releases run from the start, and twins of both share client IDs. The followers are paused for 7 s while all nodes are old, while they are mixed, and once all are new,
and for 6 s after the raise. Between those the leader is paused, muted and killed, and an upgraded node is wiped.

Fourteen of the audit's 43 scenarios below the peak were run, and every rule held: `numbers`, `differing-twins`, `expired-and-refounded`, `publishers-after-a-loss`, `keys`, `grow-and-shrink`,
`changing-keys`, `rolling-upgrade`, `forwarding`, `stale-survivor`, `restored-backup`, `full-archive`, `service-copies` and `bad-disks`.
They were chosen as the likeliest to be broken by the new keys, versions and orders. The kit needed no change.

**The checkers bite.** The outside one caught all 19 forgeries of a real record, each by its own rule. The audit caught its 255 doctorings, and those of each real record.

## Found

**A good key was blamed during an upgrade.** New clients told 336 messages in one run, and over 1,500 in another, that "a node turned this client away, as it does not accept this key".
The outcomes were rightly unknown. A paused node of version 8 rejects every Hello that has queued up with the new tag, and the client believed the second rejection.
5f064074 mends that, and the same run on it had none. The checker could not have found this: it showed only in the tally of reasons.

**An ended publisher could have awaited the comparison of other bytes.** Under a free number, `SequenceWindow.keep` gave back the first copy that it had, whatever its bytes.
Once the publisher had ended, a retry awaited that copy's answer, and might have been told its position. That takes a caller who sends two messages under one unanswered number,
a full archive and a fence together. It was found by reading, and shown only on the class, not on a cluster. e1d8bbdd mends it.

**One replaced test was weaker.** The old limit on what a search for a retry allocates had come to cover only the hits. 4dcfe6a9 holds a whole search to it again, which passes.
The other tests that the window and the index changed are as strict as before, or stricter.

Reading the index showed no way to a wrong position. It only says where to look, and the leader checks the client and number of what it then reads.

## A wrong guess

One reader had no `fell-behind` in four outages of 6 to 7 s, though it was then handed messages with timestamps 7 s old. That looked like a breach of promise 4.
But age counts from the commit, and the lack of a source has a notice of its own, which this recorder does not keep.

## Not checked

The peak, real power cuts, multicast, stalled subscribers' timing, a cold tier under the outside checker, and the audit's other scenarios.
