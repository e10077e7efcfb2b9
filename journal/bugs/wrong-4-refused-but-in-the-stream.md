# wrong-4: messages were called refused, and were in the stream

**Found by** an independent check of 9013643.

**How it showed.** A gateway with explicit numbers was cut off and replaced. It then called *refused* thousands of messages that its successor had put in.

**Cause.** It took being open for proof that nobody had used a higher number. But a publisher learns of a fence only from an answer, and this path is taken when none comes.

**Fix.** A message that was never sent is refused only if it never had a number. A gateway no longer rules on a number that skips ahead, either: it sends it, and the leader's `GAP` is the proof. Until that answer
it does not fill the gap, or a resent copy might get in under a number that it had given out again.

**Test.** `TrueOutcomeTest.gatewayThatWasCutOffAndReplacedRefusesNoNumberThatItsCallerChose`. `SlowClusterTest` had demanded a refusal while every node was paused, which is this bug; it now demands one
from a slow cluster, beside a gateway that is held back.

**Cost.** Numbered messages that an outage, an overload or a full cluster keeps from being sent are *unknown*, where they were *refused*. One that skips ahead takes a round trip to be refused.

**After the fix.** A further independent check sent a number that skips ahead behind an unknown message on a full cluster. It was taken to wait for room too, and was kept, so later messages were called duplicates.
Only a number that follows the kept ones now waits with them (`TrueOutcomeTest.numberThatSkipsAheadBehindAnUnknownMessageIsNotKept`).
