# other-602: the last alert died with its service

**Found by** an independent check of the fix of [hang-561](hang-561-a-slow-alert-withheld-outputs.md).

**How it showed.** A program whose `main` had returned ended at a handler's exception, and its alert was neither paged nor logged.

**Cause.** The listener's new thread does not keep a program alive, and the copy's thread ended without waiting for it.

**Fix.** That thread waits for the listener, as a close does.

**Test.** `threadOfACopyThatStopsOutlastsItsLastAlert`.
