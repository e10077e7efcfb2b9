# wrong-1312: messages that came by a sweep passed for fresh

**Found by** an independent check, on real processes.

**How it showed.** Of 18,000 messages that were over 10 s old, a C subscriber was given about 8,000 with an age under 1.5 s.

**Cause.** A sweep's bytes come without dates, and its rider copied one of the ring's samples each 20 ms. Beyond that sample the only other was the offer's "all was committed by now".

**Fix.** Each poll of a sweep first copies the samples that cover what it can read. Reading the ring's own samples would need no copy, but the ring may be unmapped before an age is asked for. It costs one or two searches of the samples for each poll of up to 256 KiB.

**Test.** `SweepTest.replayIsNeverToldThatOldMessagesAreYoung`. It failed before the fix.
