# wrong-437: a FIX session that had reset itself entered a forgotten order again

**Found by** an independent check.

**How it showed.** After the steps for an expired `.orders` file, a PossResend of a filled order traded a second time.

**Cause.** The fix of wrong-230 took a session whose next number was 1 for a new one.

**Fix.** A session has also run before if it has a mark of its reports.

**Test.** `FixSessionIT.sessionWhoseNumbersWereResetDoubtsResendsTooOnceItsCopyIsGone`.

**Cost.** None.
