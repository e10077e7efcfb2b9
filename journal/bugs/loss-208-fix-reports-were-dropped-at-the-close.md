# loss-208: fills and cancels after a FIX session's close were thrown away

**Found by** an independent check of 2467017b.

**How it showed.** With daily session hours, no order that rested at the close got its cancellation, and a late fill never arrived.

**Cause.** A report counted as delivered once it was in QuickFIX/J's store, which each new day empties.

**Fix.** In a session that resets itself, `FixOutbox` stores a report only while the counterparty is logged on, and keeps it until the answer to a TestRequest confirms it. A reset sends the unconfirmed ones again, with PossResend.

**Test.** In `FixSessionIT`: `cancellationAtTheCloseIsReportedOnceOnTheNextDay` and `initiatorThatLogsOutUnderLoadGetsEachReportOnceThoughEachLogoutResetsTheStore`.

**Cost.** In such a session, a TestRequest and a Heartbeat for each group of reports. A counterparty that loses its connection before it confirms a report, and stays away until the reset, may get that report twice. FIX gives no way to know.

**Not chosen.** Refusing session hours would leave the example useless to a real venue. A Logout is no confirmation, as reports may still be on their way to its sender.
