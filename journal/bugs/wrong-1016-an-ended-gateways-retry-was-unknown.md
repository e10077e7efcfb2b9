# wrong-1016: a fenced gateway's first retry was unknown, though the stream had the number

**Symptom.** An independent check let a gateway's messages time out in an outage, and had a standby publish under the same numbers. The fenced gateway's first retry of each was *unknown* at once, which for an ended gateway means that the number is free. Only a second retry was right.

**Cause.** A retry of a message that has timed out is first kept, in case the late answer to its first copy gives the position. An ended window then resent a kept message only if it knew the number to be in the stream. That knowledge is a copy of the log's, and stops at the fence.

**Fix.** An ended publisher resends every kept message that somebody awaits, to be compared, whatever its number. It has no token by then, so the leader cannot append the copy. The rule also covers a retry that was offered just before the end, a twin that is shut out, and a gateway that a loss has ended.
Leaving out the short cut for ended gateways would have missed the first of those.

The first form of this fix broke 7 of 150 random simulations, which had not been run on it. A shut-out twin's copies now reached the leader, whose answer to a request without a token is `FENCED`, and the twin passed that on in place of its own end. Sending such a copy also advanced the next number.

**Cost.** One round trip for such a retry. In an outage it waits for its timeout.

**Test.** `EndedGatewayTest.firstRetryOfAMessageThatTimedOutBeforeTheFenceIsAnsweredFromTheLog`.
