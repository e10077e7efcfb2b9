# hang-120: a second `Kestrel.close` could wait for good

**Found by** an independent check of the fix for [hang-85](hang-85-close-held-a-monitor.md), from reading.

**How it showed.** A callback that ran during a close called `System.exit`. That waits for the shutdown hooks, one of which closed the client too, so the process never ended.

**Cause.** The second call waited without limit for the first, and so for its callbacks.

**Fix.** It waits for 5 s at most.

**Test.** `KestrelTest.secondCloseDoesNotWaitForGoodOnACallbackThatWaitsForIt`.

**Cost.** If a close's callbacks take longer than that, a second call returns before all outcomes are reported. The first call still waits for a callback that is running on the client's own thread, so callbacks must not block.
