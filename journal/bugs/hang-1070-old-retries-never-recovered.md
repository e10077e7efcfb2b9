# hang-1070: after one slow look-up, a gateway's old retries all timed out

**Symptom.** An independent check sent 30 old retries a second, and took the cold store away for 2 s. From then on none got its position, until the flow ended.

**Cause.** Every `LOOKING_UP` restarted the pause before the next resend, also the answer to a retry's first sending. The pause grows to 100 ms while no resend succeeds. Once it was longer than the gap between two retries, it never ended.

**Fix.** While any message is kept, only the answer to a resend starts a pause. The backoff starts afresh when nothing is kept.
It would not do to let a first sending start a pause whenever none is running: answers are read before resends are sent, so a dense flow would start each pause just as the last ended.

**Test.** `OldRetryTest.steadyFlowOfRetriesDoesNotPutOffTheResendOfOneThatWasSlowToLookUp`. Of its 300 retries, 20 got their positions before.
Its first form passed without the fix, since its retries fell into strides that were loaded already.
