# loss-883: a fork's order deletes what a true node has set aside

**Found by** the random simulator, on 4 of 1,800 new seeds: 7100091, 7100233, 7100800 and 7100916. About one run in ten ends with a fork, so that is about one fork in 45. No other seed of those failed.

**How it shows.** In each, the fork has been ordered to expire, and leads. The true node sets its log aside and copies the fork's afresh. Its set-aside file for position 0 then goes.

**Cause,** from the traces alone. In three seeds the node has no room, and takes the leader's order directly, [as a full node may](../expiry-in-the-log.md). By then its seals are the fork's, so they limit nothing.
In 7100233 it has room, and the order is a committed record of the log that it has just copied. It was not checked whether the deleted segments precede the point at which the streams part, and so are ones that both had.

**Not fixed.** No fix was tried. The rule that a node deletes only on the word of its own log says nothing of files that belong to the log which it had before. One rule would be that no order ever takes a file that was set aside.
That leaves a full node waiting for an operator, as in hang-130.
