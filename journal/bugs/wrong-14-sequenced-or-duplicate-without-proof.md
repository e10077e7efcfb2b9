# wrong-14: other bytes were called sequenced, and both twins were told "duplicate"

**Found by** an independent check of 9013643.

**How it showed.** A new order under an expired number was called sequenced, and `pub` exited 0. Across a change of leader, both twins were told that a message was a duplicate. The documents admitted both as limits.

**Cause.** The client counted `EXPIRED` as a success. The log did not say whose copy a twin's message was, so a twin could not tell its own resend from the other's.

**Fix.** `EXPIRED` is a failure that is no refusal: the outcome is *unknown*, with a reason that says so. The leader appends a *twin* record whenever the twin whose copies it takes changes, every ledger remembers that beside
the recent positions, and a twin's own copy is answered `OWN_COPY`.

**Test.** `MissingOrExpiredTest.otherBytesUnderAnExpiredNumberAreNotCalledSequenced`; `TrueOutcomeTest.twinThatResendsToANewLeaderIsToldWhichCopiesWereItsOwn`. The checkers of `sim` and `chaos` hold the
failure to the rule that they held the success to, and the audit now demands *unknown*.

**Cost.** `Publisher.EXPIRED` is gone from the API, and a SoupBinTCP retry of an expired number ends its session. The log has a new record of 16 bytes, which older builds pass over, for each change between twins. A twin's client ID takes
2 more bytes for each recent position. A resend from beyond those positions is still called a duplicate.

**After the fix.** A further independent check showed that a restarted node never learned whose copies it took, as the record was before its checkpoint. Each segment now has the record
(`TrueOutcomeTest.nodesThatHaveRestartedKnowWhichTwinsCopiesTheyTakeFromThen`). It also showed that two twins could share a token after an accepted loss, which uses generations again. A twin now takes a new one after any loss, and believes `OWN_COPY` only of a message that it has resent under a token of this history
(`AcceptLossTest.twinsThatLostTheirFencesAreStillToldApart`).

**The rest.** Whose copy a message is now always comes from the log: a look-up in the archive reads the twin records on its way to the message (`TrueOutcomeTest.twinThatResendsToALeaderWhichHasForgottenTheNumberIsNotToldOfADuplicate`).
That needs the record in the message's own segment, and a message that spilled into the next had left it behind (`LedgerTest.twinsMessageHasItsRecordInItsOwnSegment`). The table of recent numbers holds the whole
token instead of 16 bits of it, which costs 2 more bytes for each. The client had also taken any number below its highest for one that it had offered before
(`TrueOutcomeTest.twinThatOffersOutOfOrderIsToldOfItsOwnCopy`). It now notes up to 1,024 ranges that it has passed over and that the stream has not reached.
