# wrong-1020: an `OutputReader` from `LIVE` skipped the answers to a gateway's first orders

**Found** by an independent check. A gateway made its reader, sent orders and then polled; or it started while the outputs' cluster had no majority. The log got the answers, and the handler never did.

**Cause.** "Live" meant the log's end when a source first answered, which is after the first poll. The constructor may not wait for that, as it may run in an outage.

**Fix.** `LiveStart` goes back from that end until it meets a message from before the reader was made. The hard part was to tell which that is.

| way to tell | verdict |
|---|---|
| Go back to the first number that a copy handed over. | Exact, but of no use without a copy, or if another host's copy is logged first. |
| Start from this host's wall clock. | Any wall clock may be wrong. One that is ahead skips, and one that is an hour behind replays an hour. |
| Have the source answer a live start "as of so long ago", or go by ages alone. | We had settled on this before we read `CommitDater`. A restarted node dates its whole past to 1.5 s before its start, so after an outage the entire stream would have passed for new. |
| The leader's stamps alone: no earlier than the last stamp, less the wait. | It never skips, but on a quiet stream it repeats the last burst, however old. |
| **Earlier if either its age or its stamp says so.** | Chosen. Each errs toward handing over too much, and each covers the other's worst case. |

**Cost.** A live start reads at least one stride of everything, and opens two more subscribers. It may begin with outputs from 50 ms, or an eighth of its wait, before its creation; if its source restarted meanwhile, with the last seconds' before it.
It can still skip if, between its creation and its first contact, an output is logged and then the source restarts, or the stamps leap. Both then overstate the age.

**Tests.** `EarlyOutputTest.liveReaderGivesEveryOutput...` and `liveReaderThatStartsWhileItIsCutOff...`.

## wrong-1025: a slow gateway was told that outputs were not in the log

The same check found this. The reader took its own unread backlog for the log's lack. Now an output is overdue only if the reader has no current source, or has read what the log had for half of that wait. Until then it takes no more early outputs, so a mismatch is not found seconds late. The test is `gatewayThatIsSlowerThanABurst...`.
