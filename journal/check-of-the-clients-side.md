# An independent check of the clients' side

A reader who had written none of it went through what changed since 6fb37ca6 for publishers, SoupBinTCP, staleness and input. The method was to list each way in which a message or
an opening leaves a rule's sight, and to script it. All four finds came from that reading. The random runs found nothing.

## Found and fixed

Each test was seen to fail first. The fixes do not depend on each other.

### A twin's message that timed out unsent was never compared

A `Gateway` forgot such a message. The other twin took its number, a later message of the differing twin got in, and the twin that agreed with the stream was shut out: `good1, BAD2` again.
It took only an outage, a twin that had not opened yet, or the new wait behind a look-up. `TwinConflictTest` has all three, as `...IsStillCompared`.

| option | verdict |
|---|---|
| Count it as never sent, as the manual did | The program did publish it, and cannot tell which *unknown* messages left. |
| Hold later messages until the program retries | `pub --twin` never retries, so one outage would stop it for good. |
| Add it to the publisher's resends | Their limit drops the oldest, which were sent and are promised to get in. An opening publisher has none. |
| **Keep the latest 4 MiB apart, and send them ahead of the next higher number** | Chosen (`UnsentMessages`). A lone gateway pays one test of an empty map. |

A difference that lies wholly before those 4 MiB still goes unseen.

### A take-over was told that its own fence had fenced it

`Kestrel.takeOver` ends when the generation has moved on. If the leader died between the commit and the answer, it had moved on by that very opening. The old publisher and the new one were then both told to stop.
Now the leader knows the request by its token, and answers `OPENED` again. Doing so for every gateway was tried first, but it opened one that had timed out, which `FencingTest` forbids; so the request asks for it.
Two racing resumptions may share a token, so a resumption gets `OPEN_AGAIN` instead. The tests are `TakeOverTest`, and `pub-own-fence` and `pub-shared-token` in the model.

### The last follower of a deposed leader of five gave no notice

A leader and one follower were paused for 0.8 s, while the other three went on. The leader woke, sent a heartbeat, finished its own write, and committed. It held back its own readers, but the follower
took that heartbeat as proof that the commit was new. A pause of 3 s did no harm, as a leader gives no reading after 1 s or four election timeouts; so it needed a `behind_after` below that.

A heartbeat now proves nothing beyond 100 ms after the last reading that a majority has confirmed (`UnconfirmedLeaderTest`). The worst delay from acknowledgment to delivery, of 20 lone messages, is the same with and without the fix:

| round trip to the leader, ms | 20 | 60 | 100 | 150 | 300 |
|---|--:|--:|--:|--:|--:|
| the leader's reader, ms | 0 | 19 | 1 | 19 | 269 |
| a follower's reader, ms | 10 | 30 | 50 | 224 | 518 |

So beyond 100 ms, dating commits in the log costs readers up to about one more round trip.

### Closing a client did not end `Kestrel.holder`

The call waited out its timeout, however long. `KestrelTest` has the case.

## Tried, and not broken

- **Twins.** The leader killed at eight moments of a shut-out. Three twins through cuts, full disks, stalled archives and restarts, on 200 seeds (`DivergingTwinsTest`). That test misses the first find on 60 seeds,
  probably because its twin goes on differing. Three real `pub --twin` of 20,000 lines with the leader killed, four times: always one version.
- **SoupBinTCP,** on real processes: messages behind a redirected login, a stale offer, and a name 64 openings old for an ID above 65,535.
- **Input,** on real processes: nine forms of file, and twelve amounts in an accented folder with Turkish and Arabic locales. `a\rb\r\n` is one message, as documented.
- **An upgrade from 6fb37ca6,** on real processes: `status` and `pub` named the old wire version. Afterwards the old log was served, and a twin that differed from an old message was shut out.
- **The simulator:** 500 seeds from 7000001, with these fixes.
- **Only read:** `Upstream.isBroken`, ended gateways, publishers and names after a loss, the order of openings, the wire's header, the shorter heartbeat, and commit notices on a full link. A follower with a full disk was not tried.

## Limits that remain

- A follower that knows of a commit but lacks its marker withholds those messages until there is a leader.
- A late SoupBinTCP login at a vacant ID outranks a Java gateway that is still opening. The manual now says so.
- A fenced gateway's retry of a number that it chose is *refused*, even if its owner has handed that message to a standby which is sending it.

## The tests that had been changed

| test | verdict |
|---|---|
| `Timeliness`, `CheckerTest`, `BacklogTest`, `History` | Stricter. |
| `CommitHistory` | Looser in two ways, both documented rules. It takes the node's word for a gap, so it would miss a needless gap after a restart. Scripted tests do not: a gap at every election fails six, and ignoring the saved clock fails one. |
| `ReplayEffort` | Looser for each half second, and as strict about when readers must finish. Its comment blamed bytes in flight, but a trace of the seed shows that the node did send less, three times. Nothing promises a rate for each half second, so it stays. |
| `UnheardCommitTest` | Fair, since a follower that loses only heartbeats now delivers at once. But none of the three classes of age tests failed when a new leader did not date what it knew to be committed. `NewLeaderAgeTest` now has that case. |
| `InheritedAgeTest`, deleted | Its rule is held by `norDoesALeaderThatKnowsThatItDidNotCommit`, which fails when the rule is taken out. |
| `OpenSeedsTest`, deleted | Its seed means nothing now. The script of its deadlock fails at 6fb37ca6. |
| `PeerReplayTest` | As strict: the same 20 ms, and it now demands the last message. |
| `SoupBinTcpIT`, the paused relay | Looser: the standby now finishes opening first. That is the second limit above, and a fair test of the new rule. The held-up login is stricter. |
| `LinkTest`, `QuorumTest` | What went tested only deleted mechanisms. |
| `VerbsIT.linesAreBytesNotText`, `LineReaderTest` | Fair. The bytes that left the first are in `base64SendsExactBytes`. |
| `AcceptLossTest` | Fair, with exact reasons where two were allowed. |
| `OldRetryTest` | Fair. The neighbour must get through during the stall, while the twin now waits on purpose. |
| `Fences`, the check of shut-outs | As strict. Reading on can only find what is committed. |
| `HostileTest`, the forged heartbeat | As strict. Without its new trailing bytes the forgery would be dropped as malformed. |
| `FairShareTest` | Its 75% is back. It now runs on many seeds, of which a few may be slow. |
