# The venue's loose ends

[A check as a new user](check-of-the-venue-as-a-stranger.md#seen-and-left) had left five small faults with neither a fix nor a test, another check a sixth, and one failure of `SoupNumbersIT` had been put down to an overloaded host.
Each now has a test that failed before its fix. The sixth hid a wrong answer, and has [its own entry](bugs/wrong-982-a-kept-output-took-a-number-in-flight.md).

## Readers that `key rotate` did not list

The report blamed the rolling restart, and so did we. We read how a reader offers its page to a node that has just started, and found no race.
The check's own transcripts then showed that the short list came from `key rotate switch` itself, in both of its runs. The command looked for readers of shared memory only if the key *before* the step had an old secret. It now also looks if the key after the step has one.

No step could come too early by this, as only `finish` depends on the clients, and it always looked. But `finish` sees only programs that are in touch. By reading, it misses one that has not polled since its node restarted, and for up to 5 s a relay's reader whose ticket came from that node.
Such a program is then locked out, and is told so. To close that gap the log would have to record each key's use, which is much for a check that `--shut-out` can override. The manual says it instead.

## An expired place was first called an outage

The failed test had been sent "The nodes that answer cannot supply this part of the stream, which may be only on a member that is down". Nothing was skipped, but the sentence was false, and the load was not its cause.

A reader waits 1 s for all sources to have their say before it calls its place expired. `behind_after` is also 1 s, and that wait counted as a lack of a source. So in the simulator, on a calm network, the reader got the false notice first.
A SoupBinTCP session passes a notice on only when a read returns, and usually the error came within the same read. An overloaded host parts the two, as each silence of the sources begins the second anew.

| option | verdict |
|---|---|
| Let the test skip notices | The reader would still be sent after a member that is down. |
| Count the reader as served meanwhile | If the sources keep falling silent, the verdict never comes, and nor would any notice. |
| Do not begin the second anew after a silence | Nodes that catch up use the same verdict, and it is meant to hear every source. |
| **That wait counts neither as served nor as an outage, and the sentence names the expiry** | Chosen. Silences still add up to a notice. |

So on a host that stalls for over a second in all, the session can still rightly say "Fell behind" first, and that test would fail.

## Four mistakes that were reported late or never

| mistake | before | now |
|---|---|---|
| An `OutputBookmark` is cut short | The last field is the checksum, and a cut anywhere else was refused. So by reading, a resume could not skip or repeat an output, but it would blame the log for a mismatch. | The checksum has 16 hexadecimal digits, as in a `Bookmark`. The test cuts at every length. |
| A feed from nodes of 0.2.0 | The right sentence existed, but needed every source to be old, and a feed's own relay never is. | Relays do not count, as none can look for a client's number. If a node is silent, the sentence comes with the timeout. |
| A service's key cannot publish | The copy started, and failed later in `join`. | `start` and `promote` throw. A copy that only compares may still have such a key. |
| `load` reads less than `save` wrote | Unnoticed, unless an output showed it. | `checkReplay` fails. A real copy does not mind, as a later version may rightly skip the end of an earlier one's snapshot. |

## End of Session in tshark

[The first capture](moldudp64.md#figures) had none. A capture of `MoldIT`'s unicast lines, through loss, a relay's death, a fail-over and an accepted loss, had 1,167 packets.
tshark decoded them as 863 of messages, 182 requests, 108 heartbeats and 14 of End of Session, and called none malformed. No test runs tshark.
