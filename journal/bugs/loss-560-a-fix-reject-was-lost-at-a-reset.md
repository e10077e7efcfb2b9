# loss-560: a FIX Reject was lost at a reset

**Found by** reading the code.

**How it showed.** In a session that resets itself, a malformed order whose Reject was lost with its connection never got an answer.

**Cause.** QuickFIX/J writes a Reject straight into its store, which a reset empties. Only reports were kept until they were confirmed.

**Fix.** `UnconfirmedRejects` keeps each in a file until the answer to a TestRequest confirms it. After a reset it comes again as a BusinessMessageReject with the ClOrdID, as its RefSeqNum would name another message. A new request with that ClOrdID withdraws it.

**Test.** `FixSessionIT.rejectThatIsUnconfirmedAtAResetComesAgainUnderItsClOrdIdUntilItIsConfirmed`.

**Cost.** In such a session, three syncs for each group of rejects, and three for its confirmation.
