# wrong-934: three notices of falling behind that no question's delay explained

**Found by** the random simulator, on three of 39,000 seeds of fed69beb. `behind_after` was 200 ms. All were early, which [is allowed](../never-late.md) only by a question's delay.

## 10024798: a vote that had waited

A reader was told at a message of 105 ms. Its node had voted 100 ms before the election was decided, and was then cut off from the winner.

**Cause.** Until a follower's first report, its vote bounds how far the log's clock can be ahead of its own. The leader took the vote to have been cast just as the clock started, so the bound was too high by all of the vote's wait. The follower added that to every age.

**A wrong guess** was the standstill after an election, which the journal names as possible and which is also up to 100 ms.

**Fix.** The leader adds how long it has held the vote, as it already did for the lower bounds. The seed holds with that change alone.

**Test.** `LogClockTest.voteThatWaitedForTheElectionMakesNothingLookOlderAtItsVoter`.

## 10019874: the checker

A reader was told at a message of 192 ms, just after a storm with 14 ms of jitter, and the checker excused 2 ms.

**Cause.** `QuestionDelays` let no overtaken question excuse anything. That is right for a follower's reports, as the leader uses only the newest. But most of a reader's demands ask for no offer. One that does is answered even if another has overtaken it, and is then the last question that was answered.

| option | verdict |
|---|---|
| A feed does not answer an overtaken demand | On a path that reorders, most would be, and the reader would give its source up. |
| It answers with the newest demand's time and age | Exact, but it takes a field in every offer and a reading of the boot clock at every demand, to spare a notice some milliseconds that the promise allows. |
| **The checker counts an overtaken demand, if it asks for an offer, is read for the first time, and no later one has been answered** | Chosen. That is the delay which the assumption "Quick questions" names. |

The seed holds with that change alone, and 10024798 still fails with it.

## 10035175: the checker again

A reader was told at a message of 6 ms. The leader had just woken from a pause, and had answered a report that had waited 195 ms in its socket. Printing the follower's dates showed just that excess, for three commits, until the next heartbeat.

**Cause.** The checker noted a follower's excess only when it read a heartbeat, and counts only what was noted since the message's append. This message was appended and committed between two heartbeats. A reader's excess is noted at every datagram from its source.

**Fix.** A follower's is now also noted at each datagram of the log. The seed holds with that change alone, and 10024798 still fails with both changes to the checker.

**A wrong guess.** The leader's clock had leapt by days during the pause, but that fault moves only the wall clock.
