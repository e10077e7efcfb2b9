# wrong-422: FIX fills came again after a `format` of the results' cluster alone

**Found by** an independent check.

**How it showed.** The engine worked its outputs out again, and each old fill was reported with a new ExecID.

**Cause.** The gateway took every result in a new stream for new.

**Fix.** `ReportMark` keeps where the orders' stream ended when the results' stream changed. A result of an earlier input is named on stderr, and not sent.

**Test.** `FixSessionIT.resultsThatTheEngineWorksOutAgainAfterAFormatAreNotReportedAgain`.

**Cost.** Earlier results that were never reported are also left to the reconciliation. The gateway knew its reports only by their positions in the lost stream.
