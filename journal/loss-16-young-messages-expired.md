# loss-16: young messages expired everywhere

**Found by** an independent check of 9013643, in two ways; the documents had admitted the second.

**How it showed.** With one slow clock and one node down, timestamps stood still, and when the node returned, messages that were seconds old expired as if they were as old as the outage.
And a mistyped `retention` on two nodes emptied the store before the rolling restart had ended.

**Cause.** Ages came from the stamps alone, and a majority's settings took effect at once.

**Fix.** `ExpiryDelay` moves a node's say in the majority back. A shortened retention is logged, and waits until the node has run with it for an hour. And a node notes the most by which
new stamps trailed its own clock while a peer was silent, and keeps the stream longer by that much. Dating each segment by its sealing was rejected: a wiped node seals 30 days
in an hour, and would then need twice the disk.

**Left.** It takes a majority to keep anything. The node with the slow clock is part of that only while its clock stays slow, so if that is set right, those messages can still go early by the same bounded time.

**Tests.** `ExpiryScenarioTest`: `retentionThatIsShortenedOnAMajorityLeavesTimeToUndoIt`, `messagesThatWereStampedWhileOneSlowClockHeldTimeBackAreKeptForTheWholeRetention`.

**Cost.** A new file, `retention`. A shorter retention frees room an hour later, unless that file is deleted.
