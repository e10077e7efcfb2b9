# access-771: forged rejections stopped a service's copy

**Found by** reading the code. It came with the second fix of [hang-568](hang-568-a-service-that-could-not-publish-was-silent.md), and was in no release.

**How it showed.** In the simulator, a stranger on the path replaced every node's answers with rejections. After 10 s the copy stopped, and it stayed down once the stranger had gone. A forged datagram is promised to do nothing.

**Cause.** The copy took lasting rejections for proof that its key was retired. The nodes share no secret with a retired key, so their rejection is just what a stranger can send.

**Fix.** That stop is undone. The copy alerts with the nodes' reason, and keeps trying. It also does so if it reads shared memory and has no output waiting, since its timers need the nodes. Only a revocation, which is sealed, stops it.

**Test.** `ServiceLimitsTest.copyGoesOnAfterEveryNodesAnswersWereReplacedWithForgedRejections`. The test of a retired key now requires the alert, where it required the stop.

**Cost.** A copy whose key really is retired waits for its operator, as it did in 0.2.0. It needed one anyway, for a new key.
