# An independent check of the fixes to resumes, the C gateway, retries and silence

The check read the fixes of wrong-1012 to wrong-1016, wrong-1023, wrong-1027, wrong-1314, wrong-1318, wrong-975, crash-1053, crash-1054, crash-1057, hang-1070 to hang-1072 and other-1101, at c70a5cde4.
It then ran the unchanged programs as separate processes. The host's load was about 200 on 32 cores, so nothing here speaks of speed.

No client ID had two publishers at once, and no message was lost, doubled or falsely refused. Two bugs showed, both rare, and both are fixed.

| bug | what happened | in 0.3.0 |
|---|---|---|
| [wrong-1365](bugs/wrong-1365-a-soup-successor-stayed-unheard.md) | A SoupBinTCP successor whose first heartbeat came in an outage could still be displaced by its woken predecessor. | yes |
| [wrong-1366](bugs/wrong-1366-a-c-gateway-was-not-told-of-a-rollback.md) | After a rollback and a standby's openings, a C gateway ended as `FENCED`, and not as `LOST`. | no |

## The record

Each run had three nodes and two relays, one of which forwarded. There were four C gateways, two C twins and three SoupBinTCP publishers, which dropped their connections and some Login Accepteds.
Up to three Java clients raced to resume one holder, round after round, beside an idle gateway. Nodes and relays were killed and paused, majorities were frozen, and publishers were frozen, replaced and woken.

| run | faults | acknowledgments | races of resumes |
|---|--:|--:|--:|
| version 10 | 33 | 151,752 | 4,356 |
| version 10, with a disk that was filled and freed | 35 | 53,362 | 2,544 |
| both releases of nodes, relays and the C library, changed in both directions; then the raise | 37 | 181,274 | 5,234 |
| both releases, Java clients too, never raised; with Java's retries | 35 | 240,686 | 8,719 |
| version 10 with the first fix, and Java's retries | 31 | 137,737 | 2,932 |
| version 10 with both fixes | 30 | 148,313 | 3,471 |

The checker demands that each acknowledgment has its bytes at its position and the right `duplicate`, that nothing refused is in, and that no author returns after its successor.
Each change of author needs an `opened`, and each last message a departure. At version 10, each race has exactly one winner, no publisher without a rival ends, and a living C gateway has no `opened` but after `silent`.
The idle gateway is never silent while it lives. From the second run on, a limited key's events were compared with the whole stream's. Four changes to a record each made the checker fire.

The checker was twice too strict, and was corrected:

- Two C messages timed out behind a refusal that had reached the caller, and never got in. They were *unknown*, and [that is the rule](only-the-relay-decides.md).
- 474 old retries were *unknown* at once. Later runs noted whether the gateway had ended at the call, and no retry of an ended one was. By reading, those gateways were fenced while their look-ups waited.

## Single trials

- **Firewalls.** With the lanes' ports dropped for 20 s, no live gateway or twin was silent, and dead ones were after 2.6 and 2.9 s. With the presence ports dropped, rejected, or refused to the sender, none was silent through a fail-over, and dead ones were after 2.7 and 3.1 s.
- **A rollback, and an accepted loss,** each beside ten C handles that then resumed at a new relay. All ended rightly, or went on if they had lost nothing, but for wrong-1366.

## The changed tests

| test | verdict |
|---|---|
| `ResumptionTest`, deleted | Its first test demanded wrong-1012, and `ResumeTest` has its rivals and twins. **Its cases of a loss had no replacement for a program's own resume,** which hid wrong-1366. That now has a test; the others held on real processes, and share their code with a successor's, which is tested. |
| `CClientIT.gatewayResumesAfterOneUnreportedResume...` | It demanded the bug. Its successor and `ResumeTest.programGoesOnThroughAnotherRelay...` are as strict, though no test kills a real relay at that moment. |
| `PlainClient.resume` and two tests of `FencingTest` | As strict. A resume by the code alone no longer exists, and the assertions are the same. |
| `SoupBinTcpIT.aLoginThatWasHeldUp...` | Looser in one line, and rightly: either answer displaces nobody. The new test of a client that wakes says when each is due. |
| `SoupBinTcpIT.aClientWhoseLoginAcceptedWasLost...` | Sound for the new rule. It now waits for the session's end, so it no longer logs in at once. The record did that over a thousand times. |
| `PublisherNameTest` | A renaming. |
| The model | `pub-resumption` has `pub-take-over`'s part. `login.pml`'s second and third checks are weaker by what [the decision](a-resume-has-an-identity.md) leaves, and it now has successors. Read, and not run. |
| `StreamEventsTest.idleGatewayIsNotReported...`, `OverflowingLaneTest` | As strict. The old cut remains with both threads stalled, and the old overflow remains with the presence port blocked. |

## Leads

1. Before the raise, a lone SoupBinTCP publisher that loses a Login Accepted is rejected, where 0.3.0 went on. That happened dozens of times in the mixed runs. It is documented, but it also meets a client that obeys "unknown N: ... log in again".
2. Resumes in a loop used up a full cluster's reserve within a minute, with segments of 1 MiB, and openings were then refused. Departures share that reserve. A SoupBinTCP client that reconnects after each refusal takes two fences each time.
3. A gateway that reaches the presence port and no lane is never silent, though it can publish nothing. That is within the promise, but an engine may want to know.
4. `OpenRequests.onHolder` adds a request without checking the outbox's room, after a smaller one has left. By reading, that matters only if openings have filled the outbox.
5. One node counted three malformed datagrams in the trial with firewalls. The cause was not sought.
6. Not run: an overload of the lanes, the bounds on memory (crash-1053, crash-1054), `format`, the C library's confinements, and requests for the time on a full cluster. Their fixes were only read.
