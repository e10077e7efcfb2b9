# crash-261: one broker's Logon with a reset stopped the whole FIX gateway

**Found by** an independent check of 2467017b.

**How it showed.** The Logon came while that broker's cancellations were being stored. The gateway exited, and blamed its disk.

**Cause.** A reset ran beside the storing of a report, and the gateway judged its store by the sequence numbers.

**Fix.** Both run on [one thread](../one-thread-for-a-fix-session.md). The store keeps its own first failure, and each later commit throws that.

**Test.** `FixSessionIT.resetWhileCancellationsAreBeingStoredStopsNoOtherSession`.

**Cost.** A session's orders wait while its reports are synced.
