# Twins that differ

**The problem.** An independent check ran two engines of which one had a changed matching rule. The stream became `good1, BAD2, good3`, and in 4 trials of 6 both
engines stopped, each refused by the other's output. A conflict refused one message, and those pipelined behind it got in.

**The rule.** A twin's message is taken only if all that the twin sent before it agrees with the stream. The first copy of a number wins. Two engines cannot outvote each other, so the log cannot know which is right.

## Four ways past a conflict, and what closes each

| way | closed by | its test in `TwinConflictTest` | the model without it |
|---|---|---|---|
| Later messages are behind the conflict | A shut-out record, which the answer waits for | `conflictShutsOutWhatIsPipelinedBehindIt` | `pub-no-shut-out` |
| A message timed out during its look-up, and was dropped as needless | It goes to the back of the queue, and later ones wait | `nothingIsTakenBehindAMessageThatTimedOut...` | |
| A message was ahead of a gap or found no room, the other twin took its number, and it was dropped uncompared | `UncomparedMessages`: later ones wait, or go as repeats, which are only compared | `messageThatWasAheadOfAGap...(false)` | `pub-no-hold-back` |
| The same, with the later message on its way before the first answer is back | The leader has the session begin again, once | `messageThatWasAheadOfAGap...(true)` | `pub-no-begin-again` |

Each of those tests failed before the change. Only the first way had been reported; the others came from listing every answer that is neither agreement nor conflict.

The simulator's twins now run ahead, differ and rejoin, and its checker holds every message against the rule. Without the marking of repeats, 8 seeds of 100 break it.
The checker once called a true shut-out needless, as it had not yet read the stream as far as the conflict. It now reads on before it judges.
`ExamplesIT` runs two real engines whose books differ: one exits, and the other's results go on unmixed through a fail-over.

## Options that were rejected

- **End the twin in the client only.** Its pipeline has left by then.
- **The leader tracks each twin's uncompared numbers.** Twins may skip numbers, so that is an unbounded set, and a fail-over loses it. One bit for each session is enough, because answers come in order.
- **Send every later message as a repeat.** A twin whose pipeline never drains would then send repeats for ever, and on taking the lead would be told *unknown* for all of them. So it waits whenever the earlier message can be sent.
- **Remember every shut-out.** A checkpoint's room is fixed, and a supervisor restarts a bad engine without end. Fencing all of a client's twins when the table is full would let that loop stop the good engine.
- **Forget the oldest shut-outs.** This was built first, on the argument that a forgotten twin has either ended, or resends the conflicting message first. The simulator, whose checkpoints then held two, refuted that in
  1 seed of 300. The argument has two holes: the twin may resend a higher number first, and the first copy may have expired. Bounded room must err one way, so it now errs by keeping out:
  a client's oldest entries become a summary that spares only the twin that was publishing. An idle third twin is then told to open again.
  In a second such seed, a trace showed all three nodes dropping that very twin 11 KB before its message. `shutOutIsNotForgottenHoweverManyFollowIt` scripts it.

**A failed first version.** Timed-out messages were resent at once. With a stalled archive they then held up the connection for one timeout after another, and every message of a
neighbour was *unknown*. Now one goes as a probe ten times a second, and is withdrawn as soon as the leader says that it is looking (`OldRetryTest`).

## Costs

A twin that lags into an archive which cannot be read now waits, where it went on uncompared. A number that has expired is not compared, nor is what a twin drops
beyond 4 MiB ahead of a gap, or never sends. A lone publisher's message pays two tests of an empty map in the client, and nothing in the leader.
