# loss-560: a FIX Reject was lost at a reset

**Found by** reading the code.

**How it showed.** In a session that resets itself, a malformed order whose Reject was lost with its connection never got an answer.

**Cause.** QuickFIX/J writes a Reject straight into its store, which a reset empties. Only reports were kept until they were confirmed.

**Tried, and undone.** The gateway kept each Reject in a file until a TestRequest confirmed it. After a reset it came again under the ClOrdID, as its RefSeqNum would name another message.
An independent check then sent the mended order under the same ClOrdID as it logged on. The old reject crossed it, so the broker was told that an order was rejected which was live, and traded. That is worse than no answer to an order that never entered.

**Fix.** `UnconfirmedRejects` keeps the request until a TestRequest is answered. If a reset has come between, it goes into the stream as a rejected one. So it has an ordinary report, and its ClOrdID is used up.
One thread decides whether that or a mended order takes the ClOrdID, so an order is rejected or entered, and never both.
Publishing every malformed order at once would need no file, but a broker that got the Reject could then no longer mend the order under its ClOrdID.
The ClOrdID is taken from the message's text: an independent check found that the parsed message ends at its first fault.

**Test.** `FixSessionIT.malformedRequestsWhoseRejectsAResetHasDiscardedAreReportedUnlessTheyAreMendedFirst`.

**Cost.** In such sessions, a TestRequest and two synced writes of a small file for each group of Rejects. A broker that got a Reject but did not confirm it gets a report too.

**A message with no ClOrdID of its own** cannot be named after a reset. Its MsgSeqNum names another message by then, and a ClOrdID that is in use names an order which may be live.
That breaks no promise. The message was never entered, and to its broker it is an order that was on the wire at the reset. The remedy for those, a PossResend, gets the Reject again
(`FixSessionIT.ordersThatNoReportCanNameGetTheirRejectsWhenTheyAreResentAfterAReset`).
