# hang-24: founders went back and forth between two histories

**Found by** `AcceptLossRandomTest`, seed 240, when it was first written.

**How it showed.** A founder of a new history was restarted, so the history never got a leader, and the operator gave the flag again. Every 10 s a node said that the loss was accepted, and nobody was ever elected.

**Cause.** A node's nonce changes only once it has had a leader. So the invitation to the first history was still good, and the founder of the second took it before its peers had followed.

**Fix.** An invitation counts only if it is to a later history, or to one that has a leader.

**Nearby.** A founder that has missed its invitation joins with the flag if that loses nothing. It judged that by one peer of the new history, which might be an empty one, and then waited for good. It now
goes by the peer that has the log.

**Test.** `AcceptLossMishapTest.secondTryAfterAFounderWasRestartedDoesNotFallBackToTheFirst`, and the one after it.

**Cost.** None.
