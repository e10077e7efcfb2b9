# loss-16: young messages expired everywhere

**Found by** an independent check of 9013643, in two ways; the documents had admitted the second.

**How it showed.** With one slow clock and one node down, timestamps stood still, and when the node returned, messages that were seconds old expired as if they were as old as the outage.
And a mistyped `retention` on two nodes emptied the store before the rolling restart had ended.

**Cause.** Ages came from the stamps alone, and a majority's settings took effect at once.

**Fix.** `ExpiryDelay`. A shortened retention is logged, and waits until the node has run with it for an hour. And a node notes the most by which
new stamps trailed its own clock while a peer was silent, and tells its peers, and all keep the stream longer by that much. Dating each segment by its sealing was rejected: a wiped node seals 30 days
in an hour, and would then need twice the disk.

An independent check showed that one broken link to a slow leader freezes the stamps with no peer silent, so the time for which they stand still counts too.
At first the lag counted only in the node's own say, which failed if the slow clock was set right before the third node returned. Only the nodes that saw the lag record it, so it is lost with their disks.

**Tests.** `ExpiryScenarioTest`: `retentionThatIsShortenedOnAMajorityLeavesTimeToUndoIt`, `messagesThatWereStampedWhileOneSlowClockHeldTimeBackAreKeptForTheWholeRetention`.

**Cost.** A new file, `retention`, and a field in `Account`. A shorter retention frees room an hour later, unless that file is deleted.
