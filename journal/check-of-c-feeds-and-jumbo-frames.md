# An independent check of the C client, feeds, jumbo frames and the index

Since c2a8f16f, a relay serves C programs and feeds, and indexes its messages. The stream travels in jumbo frames, and a subscriber's place, its choice of source, the gateways' credit and the cold tier's jobs were rewritten.
An independent check, which wrote none of that, recorded what real clients sent and got while real nodes and relays failed, and held each record to the promises.

**No message was lost, doubled, reordered or leaked, and no node or relay stopped by itself. One older bug was found, a missing notice, and it is mended.**

## What is promised, and what the record must show

All of [the last check's rules](check-of-groups-sweeps-and-sets.md#what-is-promised-and-what-the-record-must-show) still apply, for promises 1 to 6 and 8, groups, expiry and early outputs. These are new:

| promise | what the record must show |
|---|---|
| A C gateway is promised what a Java one is, across its relay's restarts | Each offer has one outcome, in turn, within 6.5 s of a timeout of 5. What is acknowledged is there once, at that position. What is refused is absent. A resume calls nothing a duplicate that was not one. |
| A new gateway fences the old, in any language, and a resume fences nobody | Each holder of an ID sends bytes of its own. The stream has a holder's bytes exactly from the number that it learned to the one that its successor learned. The old one ends as fenced, and the last never ends. |
| Twins | Of two in C and one in Java, only one is told that a number is new. One that sends other bytes is shut out, and the others carry on. |
| A C subscriber is promised what a Java one is | It gets exactly what its filter passes, from each kind of start and across resumes, with the same events, and is told before a stale message. |
| A C program is held to its key | A limited program has no other message in its memory, shared pages included. A revoked key reads and publishes nothing that was stamped after `key revoke` returned. |
| A feed has no gaps, and a number always means the same bytes | Every copy of every message, live, rewound or asked for, is that client's message of that number, with or without its trailer. All relays and both protocols give one name. Keys for topics, or for another client, are rejected. |
| A and B lines are identical | Packets that start at the same number have the same bytes. |
| A restore keeps what was copied, and tells everybody | All that was stamped 0.1 s before the backup or the seal is at its old position. Gateways end as `LOST`, lines send End of Session, no session's name outlives the loss, and a revoked key stays revoked. |
| Jumbo frames need no setting, and a path that drops them costs only repairs | Datagrams of 1,501 to 9,000 bytes reach followers, relays and subscribers, and none is longer. Readers go on while all such datagrams vanish. |
| The index changes nothing that a reader gets | Filtered readers of a relay's memory take messages through it, and pass the rules above. |
| The upgrade needs no outage, up to the raise | The rules hold while releases are mixed. The raise is refused while older clients are connected. With `--shut-out`, they get nothing more in. |

## Method

The checker uses none of Kestrel's code, and is not in this repository. Its recording clients for C, SoupBinTCP and MoldUDP64 were written from `kestrel.h` and the manual alone. The runs at high rates, on 5 nodes and with restores were not repeated after the last fixes.

- To the last check's faults it adds a path that silently drops long datagrams, and take-overs of a client ID whose holder runs, is frozen, has crashed, or has lost its relay.
- With a cold tier, a node's disk holds about ten segments, so replays come from the store. The metrics showed 1,279 to 12,474 such reads by one node in a run.
- Jumbo frames were counted by the firewall, after loopback had been told to cut runs of datagrams apart, as a wire would. At 600k a second, each relay got 10,000 a second, and so did a follower and a subscriber.
- Use of the index was seen from inside the reader, by asking whether one message in 16 lay in the buffer that `MessagePicker` fills. **That was so for 2 to 14% of lone filtered readers' messages at 500k to 700k a second, and for about 1% at a few thousand.**
  These readers come and go, so much of what they read is a replay, which has no index. The rest was not broken down.
- Twenty-three forgeries of a true record, twelve of them of the C and feed records, each broke the rule meant for it.

## Runs

Rates are 3,000 to 7,000 messages a second, unless the row says otherwise. The host was shared, and rows marked "crowded" had a load of 50 to 240 on 16 cores. None says anything of speed.

| run | build | messages | readers | their deliveries | result |
|---|---|--:|--:|--:|---|
| the last check's, with expiry; crowded | 6423afdb | 338,546 | 1,673 | 17M | **readers stood untold** |
| everything, cold tier; crowded | 6423afdb | 590,047 | 2,041 | 25M | **readers stood untold** |
| upgrade from f74c9c26 and the raise, cold tier; crowded | 6423afdb | 433,754 | 1,390 | 31M | held, but for mistake 1 below |
| 600k a second | aa4f5e2b | 20,332,515 | 178 | 196M | held |
| 500k a second; all nodes killed, 5% loss | aa4f5e2b | 19,861,441 | 231 | 198M | held |
| everything, with expiry | aa4f5e2b | 452,977 | 1,532 | 25M | held |
| restore from a backup | aa4f5e2b | 173,940 | 1,834 | 11M | held, but for mistake 2 |
| restore from the cold tier | 00f396ba | 175,993 | 1,597 | 10M | held |
| 5 nodes, a change of members, cold tier | 00f396ba | 285,169 | 1,535 | 17M | held; mistake 3 |
| disks that fill again and again, with 101,328 refusals | 00f396ba | 220,356 | 1 | 0.2M | held |
| 700k a second, cold tier, which was more than the cores could carry | 9a27723a | 23,182,216 | 206 | 211M | held, but for mistake 4 |
| everything, cold tier, 8 cores; crowded | 9a27723a | 491,432 | 2,706 | 19M | held, but for mistake 5 |
| **after the last fixes:** everything, cold tier, 8 cores | 8853ac6a | 545,075 | 2,181 | 34M | held |
| the same code: upgrade from f74c9c26 and the raise | 2f28de1f | 296,272 | 1,133 | 23M | held |
| the same code: long datagrams vanish after a relay's death | 2f28de1f | 185,663 | 521 | 9M | held |

Two further runs were given up at a load of 236: in one a command took over a minute, and the other was ended by hand.

## What was found

**[other-888](bugs/other-888-a-starved-reader-was-told-nothing.md): a reader whose source answered, but sent no data, was told nothing.** It first showed after all nodes had been restarted on a crowded host.
The first guess was that the rewritten choice of source was slow to find a node again, but in three plain restarts the relays moved within 0.6 s. Dropping every datagram of over 220 bytes showed it at will, and in c2a8f16f too.
With the fix, readers of a node, of a relay and of a relay's memory are told in 1.0 to 2.2 s, also straight after an outage.

**One stall is unexplained.** In the crowded run on 8 cores, a relay stood still for 4 s from the moment when long datagrams began to vanish, while the nodes went on committing. Its readers were told.
A repair that is stuck at the larger size was suspected, but the code sends none so. Seven more tries, four of them with a crowd and a dead second relay, gave no stall of over 0.7 s. The relay may only have lacked a core.

## As a stranger

From the release's archive and the manual alone, the C library built and installed, both examples ran, and so did a program linked through `pkg-config`. Five wrong arguments each gave a sentence with the remedy.
Feeds behaved as their reference says, for each kind of login. A new Maven project used the test kit at the first try, and `checkReplay` caught both a clock and a forgotten field.

- The manual's three examples of a relay all use one port, so the second failed. The page now says so.
- The relay logs a C program's refused opening as "Ended a C client's session: OTHER", with neither the key nor the reason.
- `examples/python/subscribe.py --help` ends in a traceback.
- `TestCluster.start` took 5 s, and 136 s at a load of over 200.

## The checker's own mistakes

Each was mended in the checker. The first, second and fifth add an excuse for behaviour that is right, and nobody else has read these corrections.

1. It called older subscribers stuck after the raise. [The manual](../docs/internals/operations.md#older-programs-after-the-raise) says that they keep trying. They are now excused only if they got to within 10 s of the raise, or had found no start.
2. It wanted no error for a start at a sequence number that the restore had lost.
3. One forgery took out a twin's message, and then asked the part of the checker that does not judge twins.
4. Its C gateway could leave at once when told to stop, with one offer unanswered.
5. It wanted messages from a feed that began after the last one.
6. Its first path without jumbo frames also dropped runs of ordinary datagrams, which loopback carries as one packet. That looked like an outage of 3 s.

## Not covered

Separate hosts, real switches, power loss and damaged disks; S3 and lists of stores; the peak of 2M a second; promise 7's fairness; C programs of other users; a change of the nodes' key, or a relay's revoked key;
a take-over by standbys; multicast between nodes and relays; a stock MoldUDP64 receiver; damage to the index; going back to f74c9c26 before the raise.
