# loss-560: a FIX Reject was lost at a reset

**Found by** reading the code.

**How it showed.** In a session that resets itself, a malformed order whose Reject was lost with its connection never got an answer.

**Cause.** QuickFIX/J writes a Reject straight into its store, which a reset empties. Only reports were kept until they were confirmed.

**Tried, and undone.** The gateway kept each Reject in a file until a TestRequest confirmed it. After a reset it came again under the ClOrdID, as its RefSeqNum would name another message.
An independent check then sent the mended order under the same ClOrdID as it logged on. The old reject crossed it, so the broker was told that an order was rejected which was live, and traded. That is worse than no answer to an order that never entered.

**To try next.** Put the malformed order into the stream as a rejected one, so that it has an ordinary report and its ClOrdID is used up.

**Test.** The case `fix-reject-is-lost-at-a-reset`, which is expected to fail.
