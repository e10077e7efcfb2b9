# wrong-775: the report of a malformed FIX order named a ClOrdID that it only quoted

**Found by** an independent check. It came with the fix of [loss-560](loss-560-a-fix-reject-was-lost-at-a-reset.md), and was in no release.

**How it showed.** The order's EncodedText quoted another order. After a reset, the report rejected that one's ClOrdID, and used it up.

**Cause.** The gateway searched the message's text for the first `11=`, inside data fields too.

**Fix.** `FixText` skips each data field by its length, and believes nothing behind one whose length is missing or wrong.

**Test.** `FixSessionIT.reportOfAMalformedOrderNamesNoClOrdIdThatItOnlyQuotes`.

**Cost.** A ClOrdID behind such a broken field counts as missing, so that order gets only its Reject.
