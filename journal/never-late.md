# A notice of falling behind is never late, and may be early

**Problem.** The promise was that an age is never too high, and too low only by a little. Five bugs came from holding both sides:
[wrong-848](bugs/wrong-848-a-sleep-passed-for-another-clock.md), [wrong-860](bugs/wrong-860-an-old-answer-made-a-reader-level.md), [wrong-870](bugs/wrong-870-drift-made-distant-readers-early.md),
[wrong-871](bugs/wrong-871-a-clock-that-lost-time-between-answers.md) and [other-846](bugs/other-846-a-timed-poller-never-caught-up.md). One exchange bounds the other clock only to within its round trip, and a reader cannot tell
an answer that waited from a clock that lost time. `RemoteClock` guessed between the bounds with three constants.

**Rule.** Take the oldest bound: the last question is taken to have arrived at once. A reader is level only while it holds a recent proof, dated so. A notice may then be early, at each hop, by that question's delay plus the source's drift since.
**That is a weaker limit, and no fix** of wrong-870 and wrong-871, which are now the assumption "Quick questions".

## Which bound

| option | result |
|---|---|
| The youngest bound | In a review's trial, 3 of 95 cases missed a notice. A stale message that comes untold is the worse error. |
| The least of all upper bounds so far | Not built. It is tighter after one slow question, but too low once the source's clock gains, unless it ages by a constant. That is the estimator again. |
| **The last question's** | Of the 172 cases on ages and clocks, three failed, each for an age that was too high by the question's delay: `distantSubscriberIsNotToldEarly` and both of `FollowerClockAheadTest`. It needs no constant, and no special case for a reboot. |

Two things would have made notices early for no gain, and were excluded by argument:

- A question that was repeated or overtaken on its way is answered too. Only a newer question than the last moves the offset.
- A reader also asks its spare sources. One that had been paused answers old questions, and would have made messages look old that a sound source was supplying. Bytes come with their own dates, so a spare's offer now says only how far the stream goes.

## A follower

`CommitDater` took ages from a lower bound of the leader's clock. It now takes the upper bound in the last heartbeat (`LogClock.maxReadingAt`). Expiry does not use that, and still counts no more time than has passed.

**That was not enough.** A follower 80 ms from its leader still gave a message of 210 ms untold, against 200, in two of three cases. It dates a recent commit as it hears of it, which is a link's delay late. It now takes the gap between its two bounds off that date.
Whether a commit counts as recent is judged as before, so that readers wait for a marker no more often. So the limit of 100 ms for a commit whose news was delayed stands, as does the rounding of samples.

**What the simulator then found.** Seed 1773, one of 3,300, told a reader at a message of 9 ms, with no slow question to explain it. The network had been repeating old datagrams, and the leader took any report for the follower's latest.
The old rule kept the least bound, and so had not minded. The leader now uses only a newer report than the last.

**The price.** A question that waits for a paused source, or through a sleep, is slow by all of that. Until the next exchange, some 20 ms later, what that source commits looks so much older. `ExpiryScenarioTest` showed that when every host slept for a day, and `CurrentSourceTest` with a pause of 300 ms.

## Level

`isLevel` compared the answer's question with the reader's last progress or pause, and kept three fields for that. Now it asks only how old the proof is. Half of `behind_after` alone would never be met on a path with a longer round trip, and the whole of it would
tell a reader that it had caught up with a message of nearly that age unread. So a proof counts for half the limit plus the least round trip, and never beyond the limit.

A reader that polls once a tick has no recent answer, as it asked a tick ago. So its demands say that it is not live, and a feed that has sent it everything offers again at each sweep, unasked. The offer echoes the latest demand and says how long ago that came.

- A client of 0.2.0 never sets the flag, and so gets no offer that it would misread. With a feed of 0.2.0, a reader still gets its proof by polling until there is nothing to do.
- Such offers pile up, ten a second, and one call takes only a batch from a socket. A poll reads on while it finds them.
- They do not count as answers, as they would hide a cut on the way to the source.
- A live reader gets none, nor does one that has more to read. The cost is one byte in a demand.
- The age first had two bytes of its own in every offer. `FullLinkTest.publishersKeepTheirRate...` then missed its limit by 0.3% on the default seed, and passed without them. So it goes in `spreadUs`, as a negative number.

**A limit that was found on the way.** The test of the pile was first written with single polls 8 s apart, and then 7 s. Both passed with a node, and failed with a relay. By reading, the relay's ticket lapses: it lasts 15 s, its renewal is due after 5, and asking and
reading take a tick each. Single polls cannot then finish a new handshake. That is not changed here, so a caller whose ticks are seconds apart must still poll until there is nothing to do. The test uses 4 s.

## Two sleeps

`SleepLog` remembered one sleep, so a question from before two was dated as if it had followed the first. The suspicion was true, by reading: what came with that answer looked too new by the first sleep. Nothing needs such an answer, since boot clocks keep their offset through a sleep.
`SourceClock` treats it as lost. Sending the boot clock in the question would be exact too, but the echo also times round trips and confirmations, which go by the monotonic clock.

## How we know

`DriftingAgeTest` tries messages 10 ms outside each end of the range, on even and uneven paths, and with clocks that lose and gain. The simulator's `Timeliness` allowed no early notice. It now allows what `QuestionDelays` has measured:
the times at which questions were sent and read, and the drift that the run has set. Its limit for a late notice is unchanged.

## A clock that stands still

Seed 9139 told a reader that a message of 16 ms had waited for over 200. A leader that had been cut off was set back by 360 ms, so its clock stood at the gap until it had caught up.
The bound that it gives a follower is of the standing clock, as elections need. Its heartbeats and dates are of the running one, so the follower added the standstill to every age.
The follower now takes off how far the gap is ahead of the heartbeat's reading. That is never more than the standstill at the time of the report, so the bound stays one.
A field of its own in each heartbeat would also cover the standstill after an election without a gap, which is at most 100 ms. It was not added, as no seed has shown that case.
