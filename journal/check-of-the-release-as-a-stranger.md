# An independent check of the release, as a new user

The check used the manual and the tarball of ed221fde2, and read none of the product's source beyond the examples and `kestrel.h`.
Nothing was lost, doubled or wrong. **One case failed: a stock MoldUDP64 receiver whose repairs are lossy never catches up.** It has [since been fixed](moldudp64.md#when-repairs-are-lost-too).

## What was done

A fresh clone built itself in 36 s, and `dev` and `demo` passed. The release took 3 minutes to build on eight shared cores, and was unpacked elsewhere.
A small service that sums its inputs' lengths passed three tests against the release's Maven jars. One used a `TestCluster` and killed its leader, and in another `checkReplay` found a field that `load` forgot.

Then three nodes, with 1 MiB segments and a folder as the cold store, and two relays ran in an unlinked network namespace. Client 12 sent 1,000 messages a second, of about 200 bytes.
The C example published in a loop, and a copy of it that was changed to send 200 a second ran throughout. Every reader's record was compared with what was sent and acknowledged.

| | first run | second run |
|---|--:|--:|
| leaders killed, and of those wiped | 6, 2 | 4, 2 |
| leaders paused | 2, for 3 s | 2, for 6 s |
| relays restarted, and paused | 6, 0 | 4, 2 |
| client 12's messages, all at their acknowledged positions | 121,200 | 85,450 |
| the longest gap between its acknowledgments | 115 ms | 137 ms |
| Nassau's SoupBinTCP client, on `M12` and on the service's `R900` | all, once | all, once |
| the service's outputs, and kills with a resume from its bookmark | all, once; 5 | all, once; 2 |
| of those, early | 120,990 | 85,366 |
| the C publishers' messages, all at their acknowledged positions | 28,073 | 19,712 |
| the C subscriber's messages, which is all; resumes from a bookmark | 270,473; 0 | 190,612; 2 |
| Nassau's MoldUDP64 client on A, on B and on both, with 2% of each line lost | not run | all, once |
| the same, with 2% of the unicast repairs lost too | **38,254 to 44,260** | **40,172**, on A |
| messages that tshark decoded from MoldUDP64, none wrong | 320,130 | 400,820 |
| packets that began at one number on both lines, none with another count | 62,901 | 47,477 |

The first run also took two backups, expired 4 MiB by hand while a follower was down, and changed a setting by a rolling restart, all under load. `verify` passed for the cluster and the backup.
Afterwards the backup was restored into empty folders beside the cold store, with `--expired=keep`. All 270,473 messages came back at their positions.

## The receiver that never caught up

The first run's three receivers got a correct prefix, and fell ever further behind. The first guess was the relays' restarts, as a new line cannot rewind to before its start.
That was wrong. The second run kept one such receiver beside three whose repairs lost nothing, and it was 4,113 messages behind before the first fault.

The capture shows why. Nassau's client waits a second after a lost repair. At about one message a packet, that second takes it to the edge of the 1,024 packets that can be rewound.
From there it gets six or seven messages for each request, and one answer in fifty costs another second: about 330 messages a second by arithmetic, and 160 to 370 as measured.
It had not caught up two minutes after the load ended. The other three were up to 4,681 messages behind after a relay's restart, and were level again within seconds.

The check left no test. A rewind that reaches back by time, or sending each repair twice, might lift the limit; it tried neither.

## What misled

- `key add --role publish-subscribe --read all` is refused without `--write`, which the manual did not say. A first start was abandoned for that.
- The steps of a restore did not mention `--expired`, though the node's message did.

The manual now says both. One false alarm remains: the follower that returned after the expiry twice logged "Trouble with the cold tier" about positions that had just expired.

## Not done

There was no real switch, second host, bucket, systemd unit or upgrade, and no publishing over SoupBinTCP. Only one copy of the service ran at a time, and the service was not restored. Each run was made once, on a busy host.
