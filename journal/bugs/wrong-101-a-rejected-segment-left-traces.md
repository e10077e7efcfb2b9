# wrong-101: a segment that its seal had rejected left traces

**Found by** an independent check of [wrong-35](wrong-35-forged-segment-is-served.md), by reading. It was then shown in the simulator.

**How it showed.** A segment had been changed under its checksums, and a start rejected it. Yet once that node led, it stamped messages years ahead, as a batch there had said. If a sequence number had been changed, every start failed.
And a node that had copied such a segment from a peer before it was sealed went on serving it after the majority had overruled its seal.

**Cause.** A start applied each batch as it read it, and compared the hash afterwards. It then read the log again, but the latest time and the revoked keys are never taken back.
Memory gave up a condemned segment only if the start had loaded it.

**Fix.** A start reads a segment into memory and holds it against its seal before anything is applied, so it needs no second pass. A segment whose seal a majority overrules leaves memory wherever it came from.

**Tests.** `ForgedSegmentTest.startTakesNoTime...`, `startDoesNotStopAtWhatARejectedSegmentSays` and `forgedSegmentIsReplacedOnANodeThatHasCopiedItMeanwhile`.

**Cost.** A start computes the checksums of what it loads twice.
