# An independent check of the venue's parts, as a new user

[The last check](check-of-c-feeds-and-jumbo-frames.md#not-covered) of early outputs, feeds, the C client and groups left out changes of keys, S3, lists of stores and multicast between relays. Most bugs have lain where two features meet.
So this one, which wrote none of the code, unpacked the release outside the checkout, wrote its programs from the manual, `kestrel.h` and the public classes' signatures, and ran them through those operations. It wrote its first findings down before it read any source.

**No message was lost, doubled or reordered, and no output was wrong. One leak was found, and is mended: a MoldUDP64 line outlived its relay's revoked key.**

## Method

Every run had three nodes, two relays and all of these programs, in a network namespace with only a loopback interface. Each program wrote down what it sent and got, and after a kill it resumed from its own record.

| program | what its record must show |
|---|---|
| two Java gateways and two C gateways, at 1,000 messages a second together | What is acknowledged is at that position, with those bytes. What is refused is absent. |
| a service of the check's own, which keeps a running checksum for each client and has timers; two copies, each beside an `OutputReader` | The logged checksums are those that the checker computes from the inputs. Each reader has every output once and in order, across its bookmarks. |
| two groups of 15 members in all, with sets of topics. One group has a limited key, and one member blocks for 1.5 s at a time. | Exactly what the filter and the key pass, to the stream's end. |
| two C subscribers, one with a limited key | The same. |
| two SoupBinTCP readers of feeds, and receivers of an A and a B line that drop 3 packets in 1,000 | Within a session, number n is that client's message n. |
| five of these, once their keys are revoked | Nothing that was stamped after `key revoke` returned. |

The reference was a subscriber that ran throughout, and a last replay by `kestrel sub` had to agree with it. Faults were drawn at random: a node killed, paused or wiped, a relay killed or paused, or three programs killed.
Segments had 1 MiB. The host had a load of 100 to 250 on 32 cores, so nothing here says anything of speed. The checker is not in this repository. Five forgeries of one true record, one for each kind of program, each broke their rule.

## Runs

| run | build | messages | result |
|---|---|--:|---|
| backup with snapshots, and restore; multicast relays | fed69beb | 280,454 | held, but for mistakes 1 and 2; **an ended session was misnamed** |
| all three founders replaced under running relays; retention of 90 s, and expiry by hand | fed69beb | 1,040,588 | held; the slow member was rightly told that its place had expired |
| the nodes' key changed, every key renewed, six revoked; a folder and a mock S3 as stores, snapshots in a bucket, multicast relays | fed69beb | 1,356,487 | the records held, but **the line of a revoked relay went on**; `verify` did not end in two minutes, see mistake 3 |
| nodes of f74c9c26 at version 8, upgraded one at a time, and raised | fed69beb | 573,497 | held |
| two disks lost, and the loss accepted on an old third; multicast relays | fed69beb | 333,811 | held |
| restore from the bucket of a list of stores | with the fixes | 258,906 | held |
| the change of keys again, with the mock mended | de699b34 | 526,344 | held, and the line stopped |
| the change of members and expiry again | de699b34 | 235,826 | held |
| the backup and restore again | de699b34 | 344,319 | held |
| the upgrade and the raise again | de699b34 | 319,473 | held |

After a loss, the count is that of the new history. Requests and logins under the old session's name were then tried at five numbers, before and after the relays' restart, and none got a message.

A Maven project of its own used the test kit from the release's `maven` folder. `checkReplay` caught a clock, a forgotten field, a static field and a kept `Message`.
Its test on a `TestCluster`, which kills the leader three times, ran out of its 90 s at a load of 200, after the second kill. With times printed and a longer limit, it needed 10 s for the three kills, so the first run is put down to the host, without proof.

## The leak

A line reads its feed like any subscriber, with the relay's key. When that key was revoked, the nodes stopped serving the relay, and the line's reader turned to the shared memory of a node on the same host, where nothing checks a key.
The first sign was `kestrel_mold_sending` at 1, over 20 s after the revocation. With two relays side by side, the one with a `shared_memory` of its own stopped, and the other sent all three later messages.

Promise 8 excuses whoever may read a node's memory, but it also says that no reader takes anything more from a revoked relay, and this line is in the clear.

| option | why not, or why |
|---|---|
| Read only over UDP | Every message would cross a socket, on a line that is [at its limit](../docs/internals/feeds.md#speed) already. |
| Pause whenever the relay is not current | Each election would hold committed messages back. |
| Ask the nodes about the key every few seconds, as a C session does | It needs a second such class, and a state that outlives the reader. |
| **Start the line again once it has had a source for 5 s while its relay had none** | Chosen. A start already needs a node that accepts the key, so this covers a retired key too, though only revocation was tried. A sound relay that is cut off for so long costs its receivers some requests. |

Only the last was built. It adds two readings of the clock to each poll, whose cost was not measured.

## Smaller things, all mended

Each has a test that failed before.

- After a restore, a feed's reader that logged in with its session's name was told that its number was "past the end; start at or before the next". It learned that the session had ended only once the new history had reached that number. The name is now checked at each place that is found.
- A key file with a byte-order mark worked in Java and for SoupBinTCP, and was "no key" for a C program.
- `publish.cpp` read `abc` as client 0 and `12x` as 12, and fenced them.
- A relay logged a refused C opening as `OTHER`. It now gives the key's ID and the sentence.
- A `--c-socket` name of 120 bytes was an internal error.
- Both Python examples answered `--help`, or a missing password, with a traceback, and sent a malformed login for a long user name.
- `key rotate` listed readers of shared memory as "version 7".

The manual said that a revoked key always ends a subscription, which is untrue of shared memory. It did not say that feeds need upgraded nodes, that `key revoke` waits 17 s unless it is given the key's file, or that an `OutputReader` has no bookmark before its first output.
Steps that no main task needed went to `docs/internals`, which took the manual from 26,650 words to about 25,000.

## Seen, and left

All of these were [mended later](the-venues-loose-ends.md).

- With only nodes of 0.2.0, a feed's login is rejected with "No node or relay found the feed's place", which does not name the cause.
- Once, straight after a rolling restart, `key rotate` left out two running readers of shared memory, which it listed two minutes later. That was not traced.
- `OutputBookmark.parse` takes a bookmark whose last digit is cut off. A resume from one was not tried.
- `checkReplay` does not mind a `load` that reads less than `save` wrote.
- A service whose key may only subscribe starts, and fails in `join` at its first output.

## The checker's own mistakes

1. It took the payload of `sub --json` for text. Decoded as base64, the same record agreed.
2. It wanted the slow member at the stream's end, though that went on sleeping. What it had read was right. In later runs it stops sleeping when the gateways stop.
3. The mock S3 listed no folders, so every segment looked missing. That made a first restore from it fail, and may be why `verify` did not end. Both runs were repeated.
4. The first run of revocations named the keys, so each command returned 18 s after its commit, and the rule had no edge. The second gave their files.

## Not covered

High rates; separate hosts; five nodes; a take-over by standbys; outputs on a second cluster; C twins; a real S3; stock receivers, which `MoldIT` has.
