# A gateway that was told more than the cluster has

**The problem.** Every voter's volume is rolled back, and nobody says so ([loss-610](bugs/loss-610-voters-ignore-a-relay-that-knows-more.md)). A running gateway knows that its message 150 was
acknowledged, and the leader's last number for it is 100. It was told `AFTER_GAP`, "send that one again first", for every message, and stayed open. No operator heard of it.

| option | verdict |
|---|---|
| The gateway's proof stops the voters | Tried earlier. It stopped them in 4 of 10 timings, since they cannot wait for a client that may not exist. That part stays an assumption. |
| The gateway sends its last position and epoch, as in ZooKeeper | A fork soon passes any position, and uses epochs again. |
| The gateway checks each answer's last number against what it was told | **Chosen.** It needs no new field, and a false claim ends only its maker. |

**The rule.** An answer shows how high the client's last number was. `GAP`, `FENCED`, `SHUT_OUT` and `OPEN_AGAIN` carry it. `SEQUENCED` shows that it was one below the message, and so does
`FULL` to a lone publisher. If that is below what the publisher was told, it ends as `LOST`. All of these rest on committed state under a confirmed leader, so none can be low without a rollback.
`AGAIN` carries the number too, but is not confirmed, so it does not count. An opening from a `Holder` starts with that holder's number, and asks the leader to fence nobody if it has less.

What was on its way is *unknown*, not *refused*: the operator may put the latest folders back, and those may have it.

**The alert.** The gateway tells the leader, which logs it and counts it for `KestrelRollbackReported`. A new type of request would get the session expelled by an older node, so the report is an
`ASK_HOLDER` with a negative number, which those answer like any other. The leader does not check the claim, as a liar could name any number. The log's line names the key.

**A hole in the first plan: the epoch.** One condition on the number passed the known issue's test, in which no election lay between the snapshot and the rollback. With five elections between them, the
rolled-back cluster's leader has a lower epoch than the gateway has seen, so the gateway ignored it for ever, and every message timed out. A replaced leader that wakes from a pause looks just the same.
So the connection asks such a leader a question that is answered only once a majority has confirmed it. A replaced leader never answers. If the answer comes, the connection forgets its epoch,
and the rule above judges each publisher.

## What a rolled-back cluster can and cannot show

| since the rollback | the gateway's next answer | it ends as |
|---|---|---|
| nothing | `GAP`, or `SEQUENCED` for a retry | `LOST` |
| its own opening is gone too | `FENCED`, with a lower number | `LOST` |
| a later holder has not reached its number | `FENCED`, with a lower number | `LOST` |
| a later holder has passed its number | `FENCED`, as after any take-over. A retry of a lost number is refused as a conflict, if the bytes differ. | `FENCED`, with no alert |
| a twin has passed its number | as usual. The numbers and bytes are in again, at other positions than it was told. | it does not |
| it lost none of its own messages | as usual | it does not |
| it publishes nothing | none | it does not, until it publishes |

A number cannot show the fourth and fifth rows. Only the bytes at an old position can, which is a subscriber's check.

## A resume names its holder

[other-294](bugs/other-294-a-resume-code-fenced-a-later-holder.md) was the same flaw in 19 bits: a code was taken for an identity. `Gateway.holder()` now gives the history, the generation and the code, and `resume` is a
compare-and-set on all three. The review that proposed this called the generation exact, but an accepted loss uses generations again, so `Holder` gained the history.
A resume counts as begun when it is called, since a saved holder's clock means nothing in another process.

One case rested on the code alone. An ID that never had a message can be freed when its key is revoked, and then counted its generations from 1 again. A later holder of the same generation had the
same code once in 524,288 times. We first thought that closing that needs the leader to remember freed IDs, which is what freeing avoids.

## No generation is used twice

It needs one number: the highest generation that was ever freed. An ID that is not in the table goes on from there.

| option | verdict |
|---|---|
| A holder has the whole token | Still a chance, if a far smaller one, and the public record, the C library and the wire would all change. |
| A holder has a reading of the log's clock, and the leader compares the present one's beginning | A later holder may have begun to open earlier, and checkpoints round those times. |
| A holder without a message cannot resume once any ID has been freed | One bit, but it takes resumption from every idle gateway for good. |
| The code is the generation of the first opening | It would repeat every time, and not by chance, wherever an earlier release's leader frees an ID. |
| **A new ID's first generation follows the highest that was freed** | Chosen. It takes 4 bytes in a checkpoint, and only once an ID has been freed. |

Three things came with it.

- A fence of generation 1 no longer marks an ID's first, so its old holder does. An earlier release would undo such a fence into a line that no other node has, so generations are skipped only from version 9. [What is freed before that](#holders-from-before-the-raise) needs another rule.
- Clients tell by generation 0 that nobody has an ID. The first version gave them the highest freed one instead, so a `Holder` of an unknown ID no longer had 0, and a take-over of it ended as fenced if any other ID was freed meanwhile.
  Now the leader names the generation to follow only in its answer to a good ticket. That costs a new ID one more round trip, once any has been freed.
- A key that opens one ID 2³¹ times, and is then revoked, would leave no generation for any new ID. So at most 2³⁰ are skipped.

**The C library had the same hole, and a wider one,** which the manual did not state. Its relay took any resumed gateway with the saved code for its own, as relays may have died without reporting their resumes. After twins, the code is drawn afresh, so a later holder that had resumed matched once in 524,288 times.
Now a relay replaces only a holder that the library has saved. If it finds the gateway one resumption ahead, it reports that holder, and waits until the library has read it. So a gateway is never two ahead, and one that is, is another. The program may be told that it has resumed a moment early.

Tests: `FencingTest.holderFromBeforeAnIdWasFreed...`, `CClientIT.gatewayResumesAfterOneUnreportedResume...`, and `ReplicatedStateTest.freeingIdsIsUndoneAndRestoredLikeAllElse` at both versions.

## Holders from before the raise

Release 0.2.0 frees an ID without a trace, so a holder from before the raise could still match a later one, at any time afterwards. Only a holder without a message can have been freed, and only by a revocation.

| option | verdict |
|---|---|
| At the raise, new IDs jump to a generation that no earlier one can have had | Not built. A later holder that opened before the raise has a low generation too, so every low one without a message must be refused. That includes an idle SoupBinTCP session, whose client knows nothing of the raise. It also adds replicated state, with its undo. |
| The holder names its key, which must not have been revoked | Not built. The table does not always have the key, so `Kestrel.holder` could not give it. |
| Refuse every earlier holder without a message | Needs no rule in the leader, but refuses needlessly in a cluster that has never revoked a key. |
| **A holder says whether it predates the raise. If it does and had no message, a raised cluster refuses it once any key has been revoked.** | Chosen. The leader's ticket and its answer about a holder each had a spare bit. No state is added. |

We first meant to hide the bit in the resume code. The changelog tells programs to compare a saved code with the present holder's, which would then have failed across the raise.

**What stays.** Until the raise, a resume is exactly as in 0.2.0: its leader cannot apply the rule, and a client that refused by itself would break that release's documented resume with a new key.
A SoupBinTCP name has ten characters, with no room for the bit or the history, so [its own bound](../docs/internals/soupbintcp.md#taking-over) stands.

Test: `ResumeAcrossTheRaiseTest`. Without the leader's rule, the stale resume fences the later holder. Its other cases hold the refusal to that one class.
`CClientIT.gatewayFromBeforeTheRaise...` has the C library, whose relay must not retry this refusal. In the model, `pub-freed` holds, and three variants fail: without either rule, and before the raise.
