# wrong-228: a FIX gateway that started on a new day reported yesterday's fills again

**Found by** an independent check of 2467017b.

**How it showed.** All reports since the last start came again, under new numbers and without PossResend.

**Cause.** QuickFIX/J empties an earlier day's store while it makes the session. The hook that saves the newest position was set only afterwards.

**Fix.** `FixOutbox` is made before the session, and hears of every reset.

**Test.** `FixSessionIT.gatewayThatStartsOnANewDayRepeatsOnlyWhatWasNeverConfirmedAndFlagsIt`.

**Cost.** None beyond that of [loss-208](loss-208-fix-reports-were-dropped-at-the-close.md).
