# One window of numbers

**The problem.** A review found that an offer passed through nine methods in four classes, and consulted five watermarks whose relation was stated nowhere. A message that needed a second try
could be in `ResendQueue`, `UncomparedMessages` and the outbox at once. The same code had to learn two new things, as [retries kept an outage going](an-index-for-retries.md):
no client ID may wait for another's look-up, and a retry after an outage must cost the leader nothing.

## The states

Two rewrites elsewhere had come out longer, so this table came first. A message is in one state. The first is the only one that an ordinary message meets, and it has no object, only its bytes in the outbox.

| state | where | what happens next | then |
|---|---|---|---|
| on its way | outbox | `SEQUENCED`, `DUPLICATE`, `OWN_COPY` | told. If its caller was told *unknown* before: **late** |
| | | `CONFLICT`, `EXPIRED`, an end; `MISSING` to a lone publisher | told |
| | | `LOOKING_UP` | **waiting**, and its outcome is held. A twin's window drains |
| | | `FULL` or `GAP`, to the only copy of a lone publisher's new message | **refusal held**; the window drains |
| | | `FULL` or `GAP` otherwise; `MISSING` to a twin | told *unknown*; **waiting**, unless a lone publisher skipped ahead; the window drains |
| | | its deadline | told *unknown*; it stays on its way |
| passed over | outbox, never sent | its turn comes | told, by a late answer; or else **waiting** |
| refusal held | `OutcomeQueue` | the window has drained, and no later message is kept | told *refused* |
| | | a later message is kept, or its deadline | told *unknown*; **waiting** |
| waiting | `KeptMessages` | its number is the next free one, or is in the stream | **resent**, to be appended or compared |
| | | nobody needs it: confirmed, ended, or a lone publisher's that is in the stream and not awaited | dropped |
| resent | `KeptMessages`, with a request in the outbox | an answer that settles it | told if awaited, or else **late** |
| | | any other | **waiting** |
| late | `LateAnswers` | its retry, or 2 outboxes of later ones | dropped |

A request is *passed over* if it retries a message that timed out; if it is a twin's, behind a kept message; or if nobody awaits it and it would need a look-up.
Whether a waiting message is to be appended or compared is not stored. It follows from its number and `sequenced`, which is what merged two of the queues.

## What went, and why it could

| was | now |
|---|---|
| `lastSequenced`, `highestAtLeader` | `sequenced`. They differed so that a lagging twin's own count would not jump, and `offered` alone sees to that. |
| `highestUnsettled`, `OfferedNumbers` | Nothing. A number above `offered` is new unless it is kept, or is ahead and unanswered. |
| `ResendQueue`, `UncomparedMessages`, `UnsentMessages` | `KeptMessages` |
| `TwinComparisons`, which walked the outbox to mark a twin's later messages as repeats | They are passed over when they would be sent. A repeat's answer told nothing that the first kept message's probe does not. |
| A `Gateway`'s second way to give a message up, and its set of overdue gateways | It asks the publisher to time the oldest offer out early. |
| `OutcomeQueue` | It stays. Outcomes go in the order of the offers, and numbers need not. |
| `LastNumberQueries`, and the outbox's slow start | They stay for leaders of version 8, and go with that version. Slow start no longer follows the two other causes of `AGAIN` to a message. |

`confirmed` could not join `sequenced`. It comes from a subscriber, so it can be newer than an answer that is on its way, and that answer would then look like [a rollback](a-gateway-that-was-told-more.md).

**The aim of 900 lines fewer was missed.** The code grew by about 260 lines. The seven classes that the review named have 569, so 900 was never in them, and the ones that went had 375.
The rest of the 2,435 is the wording of outcomes, the two APIs and the rules themselves, each of which a test holds. About 300 of the new lines do what was not done before: late answers,
look-ups that leave the connection's order, and freeing. So the same behaviour came out about as long as it was. What was gained is one place that decides, and a checked invariant.

## Retries after an outage

`RetriesAfterOutageTest` has 60 gateways and an outage of 6 or 8 s. Cells are the virtual milliseconds until no message is slow.

| | followers paused | the same, with fast disks | half cut off | disks stalled |
|---|--:|--:|--:|--:|
| no retries | 2,094 | 232 | 1,178 | 2,823 |
| the earlier client, with the nodes' index | 3,039 | 405 | 1,759 | 3,083 |
| a retry is answered from a late answer that has come | 3,431 | 316 | 1,347 | 2,957 |
| and one whose first copy is still unanswered waits for that | 2,081 | 268 | 1,199 | 2,831 |

**A wrong guess.** The third row, which is worse than the second in its first cell, was thought to be enough, since a retry that follows its first copy is found in memory. But each answer frees credit, which the caller spends on retries of the messages
just behind, so nearly the whole backlog still crossed twice. The message is now remembered when it times out. Its retry takes a place in the outbox, to keep its turn among the outcomes, and takes no credit.

## A look-up holds up one publisher

A message that is being looked up gives its credit back, or a few old retries would starve the connection. Each publisher may keep 4 MiB instead. Its lowest goes as a probe, and each success lets four more go.

**A first pace failed.** The pause between probes was a quarter of the time for which none had succeeded. In `clientsTakeTurnsAtThePeers` four clients waited 450 ms, so each paused for 100 ms,
and the first to be lucky finished its 250 retries before the others had asked again. With one part in 32 they finish within 57 of each other, as with a fixed 2 ms, and a store that is down still gets only ten probes a second.

Four hundred twins that are 80 ms away have a new message in 1.0 to 1.1 s after a cut of 3, 8 or 12 s.

## Time for a message

One thread offers 120 bytes, copies the request into a pipe and takes its answer, 32 at a time, with no socket. Cells are nanoseconds of processor time, in the best of 150 rounds of 100,000 messages and
the best of several runs. The cores were pinned, but the host was busy, and medians varied from 75 to 150. No variant allocates.

| | one publisher | 400 |
|---|--:|--:|
| before | 74 | 72 |
| the window, with one path for every answer, and a hash table of publishers | 89 | 89 |
| a short path for `SEQUENCED`, and an array | 75 | 82 |
| and no look at the kept messages unless there have ever been any | 73 | 79 |

With 400 publishers it is still 7 ns slower, probably because a publisher's state spans more cache lines. The client's whole cost, with its socket, was put at about 500 ns, so most of the way to 200 lies elsewhere.

## Ended gateways

20,000 openings of one client ID left 29 MB. Forgetting publishers that have ended was not enough, because an idle one never learns that it is fenced. So an opening now ends the publisher that it has replaced on
the same connection. The same run now leaves nothing.
