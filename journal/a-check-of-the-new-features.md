# A check of the new features

An independent check read the comparison of unproven bytes, topics and limited keys, events, the service library, the cold tier's batched expiry, commit dating, `CloseGuard` and session places.
It then scripted each suspicion in the simulator. Every fix below has a test that failed without it.

## What it found

| Fault | Cause | Fix, and what it gains by itself | Test |
|---|---|---|---|
| A forged message was served after `--accept-loss`, though another survivor could prove the true one. | `TailCheck` took a log in a new history for another log, and cleared all of it. | The vote goes on, and only the peers' answers are forgotten. The forged node stops. | `PeerComparisonTest.forgedTailIsNotServedByASurvivor...` |
| A forged leader copied a changed, committed message to a node that lacked it, though a peer answered with the true one. | One digest covered the message and a later epoch's marker. With new checksums, that looked like an honest tail of another epoch, which is waited for only 0.45 s. | Tails are compared one epoch at a time. Another epoch is also no excuse where the peer's copy is committed. | `tailForgedWithNewChecksumsIsNotCopied...` |
| With two of five nodes down, one forged follower kept a sound leader from committing. | A peer's proof counted against a copy, but never for it. | A peer that proves the same bytes settles a dispute. | `forgedFollowerDoesNotHoldUpALeader...` |
| 71 of 80 live gateways on one connection were reported as `silent`, on a path that drops datagrams above 1,400 bytes. | Their reports filled a datagram, and nothing acknowledges those. | Reports keep to 548 bytes. | `StreamEventsTest.idleGatewaysThatShareAConnection...` |
| A service that read its snapshot to the end got 64 bytes that it had never saved. | `load` was given the file, with the library's trailer. | The stream ends where `save` did. | `ServiceTest.loadIsGivenExactlyWhatSaveWrote` |
| The guide's service put 1,315 `time` events in the stream in 80 s, for one timer that fired. | The leader kept every time that had ever been requested, though it was replaced or withdrawn. | It keeps one request for each gateway. The same run has 3. | `StreamEventsTest.timeThatWasReplacedOrWithdrawn...` |
| A filtered replay on a narrow path took 34 s, where the whole stream took 0.18 s. | See below. | 0.20 s. | `FilteredReadingTest.filteredReaderBehindANarrowPath...` |

The first two refuted the sentence in [the assumptions](../docs/internals/assumptions.md#no-forgery-of-the-only-copy) that a forgery is served only if the peers are silent or lack the message.

## Filtered readers on narrow paths

`PathMtu` measures a datagram by how much of the stream it covers. A short extract may cover any amount, so each probe of the full size "succeeded", and the next long datagram was lost again.
These are simulated milliseconds for a replay of 3,000 messages. A reader of everything takes 180 to 230.

| Option | 1,400 bytes, 65% pass | 600 bytes, 5% pass |
|---|---|---|
| Before | 34,002 | not recorded |
| Short datagrams for a minute once `PathMtu` has a limit | 654 | 4,189 |
| Short datagrams for a minute once two repairs of a gap have failed (chosen) | 202 | 215 |

The first option failed with a sparse filter. The third repair covers less of the stream, so it fits, and `PathMtu` never comes to suspect the path.
Making the probes honest was rejected: the limit would then send a datagram for every 440 bytes of the stream, though nearly all were empty.
The price of the choice is that a filtered reader on a very lossy path gets up to three times as many datagrams.

## What held

- Three real nodes ran the guide's service twice, at 2,000 inputs a second. Each node was frozen for 5 s, one was killed, and so were both copies. All 128,004 outputs equalled those worked out from the recorded inputs,
  a limited key got exactly its part, and no live gateway was reported. The run was repeated after the last fix.
- A limited key had no gap through lost datagrams, fail-overs, the cold tier and an accepted loss, on 12 seeds (`FilteredReadingAfterLossTest`).
- Outputs and timers came exactly once through outages of all nodes for 0.2 s and 40 s, and from a copy that had been cut off for 40 s.
- An idle gateway that missed the new leader's call was not reported, whether the old leader was killed, paused or cut off.
- By reading only: a limited key gets no other message through a supply, loan, relay ticket or SoupBinTCP. Expiry's binary search deletes only before a segment that passed the rule itself, and each object's lock is checked.
  A gateway's place is named by its key too, so another key can take it only by the older rule of fair shares. Nothing was found in commit dating or `CloseGuard`.

## Tests that were judged

| Test | Verdict |
|---|---|
| `CurrentSourceTest`, paths of 400 bytes for 600 | Right, as 600 bytes now carry the stream. The replay runs at both sizes again. Two tests that never checked that the reader leaves now say so in their names. |
| `UnheardCommitTest`, the deposed leader | As strict. One case keeps every assertion, and the other keeps the old schedule. |
| `FormatOneFolder`, five size limits | As strict. No release wrote more. |
| `BenchIT` | It only gained assertions. |
| `FullLeaderTest`, a store that is down for all | It passed by luck: at some moments a majority has recycled a segment more than the leader. It now requires exactly one hand-over in that case and none otherwise, and repeats the outage until it has seen the latter. |
| `RejoinScenarioTest`, a source that writes slowly | It passed by luck: a synced copy equals a moving commit only if that pauses. The copy must now reach the commit of 10 ms ago, within the same limit. |

Both replacements pass on the two builds on which the old tests were reported to fail.

## What remains

A forgery with new checksums, in the longest log after a total power loss, holds the cluster up until the operator deletes that segment (hang-144).
Its node sees what a true copy would see beside two old copies that have gone on. Dropping the segment by itself could therefore destroy the only copy of acknowledged messages.
It was [fixed later](bugs/hang-144-a-forged-longest-log-held-the-cluster.md): the node gives way, and keeps the segment.
