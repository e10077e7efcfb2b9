# wrong-7: an opening that was old, had failed or was rejected fenced the live publisher

**Found by** an independent check of 9013643.

**How it showed.** A publisher that started while cut off fenced a newer one when its link returned, even after its owner had been told that it had failed. So did a SoupBinTCP login that was then rejected, and one
that its client had given up while the relay was paused.

**Cause.** An opening was repeated until it won. The relay opened the ID before it checked the number, or the connection.

**Fix.** - An `OPEN` needs a ticket with the leader's time, and says how long its publisher had waited. That bounds when the publisher began from both sides, without any client's wall clock. The fence records the lower bound, and an
  opening whose upper bound is earlier is told that it is fenced. Comparing with the time of the fence itself was rejected: a dead process's delayed request would then have turned its successor away.
- A gateway asks only while a call waits for it, and its ticket runs out with that call's timeout. A later call asks again, as the same publisher of the same age.
- An `OPEN` can name its first number, and appends nothing if that skips ahead: `Kestrel.gateway(client, firstSeq)`, which the relay uses.
- The relay does not carry out a login behind which the connection is already closed.

**Test.** `FencingTest`; `SoupBinTcpIT.aLoginThatIsRejectedOrWasGivenUpFencesNobody`.

**Cost.** The wire format changed, and a fence has 32 bytes for 16; older fences are still read. A new client ID takes two round trips to open, as a known one did. Checkpoints do not hold the time, so a leader that
knows a fence only from one lets any opening that still waits displace it. Across a change of leader the times are compared with 2 s of tolerance, which is how far two leaders' clocks may differ.

**After the fix.** A further independent check gave a login up with a Logout Request, which still fenced. That now counts as closing (`LinkTest`). A login with messages behind it is carried out even if the
client has closed, as a client that has only finished sending looks the same.

**The rest.** Checkpoints now end with each holder's time, in 4 bytes so that 32,768 IDs still fit a 1 MiB stride. Older releases pass over it. It is rounded down by up to 0.27 s, and smaller
strides hold up to a tenth fewer IDs (`FencingTest.openingThatWasHeldUpFencesNoNewerOneThoughTheNodesHaveRestarted`).

A SoupBinTCP client that logged in again after a lost connection was a new publisher, and fenced its standby. The protocol's way to say "the same as before" is the session's name in Login Accepted. That name now holds
the low bits of the publisher's token, and a login with it opens only if the holder has those bits (`Kestrel.resume`). So Login Accepted no longer echoes the client ID, and `OPEN` has 8 more bytes. A login with
the bare ID still takes over, as that is how a standby asks. Tests: `FencingTest.publisherIsResumedAnyNumberOfTimesUntilAnotherHasTakenOver`, `SoupBinTcpIT.aLoginUnderTheAcceptedNameResumesItsPublisherAndFencesNoSuccessor`.

A further independent check showed that a resumed publisher counted as newer than a standby which was still opening. It now keeps its first time. Its own sessions are ordered by a second time, which each has in its token.
So both times are in the log and its checkpoints, and both are written as they came. A first version kept the second only in the leader's memory, and wrote the first back less the tolerance, and the next check broke both.
Tests: `FencingTest.resumedPublisherIsNoNewerThanAStandbyThatIsStillOpening`, `resumptionThatWasHeldUpDoesNotFenceALaterOne`, `publisherGrowsNoOlderByBeingResumedUnderOneLeaderAfterAnother`.

**Two resumptions shared a token.** An independent check found that the time left 11 random bits, so one pair in 2,048 that began in the same millisecond both held the ID. Those bits now hold the generation
that the request competes for. Only one request wins a generation, so chance plays no part; a token could recur only after 2,048 further fences by resumptions no newer than it. After an accepted loss, generations are used again, so the history shifts them.
Putting the time in the fence would have needed 4 more bytes for each client in a checkpoint, for which a full table has no room. Test: `FencingTest.ofTwoThatResumeInOneMillisecondOnlyOneHoldsTheId`. No format changed.
A resumption whose answer was lost now asks again with another token, so a holder with the same time never counts as newer (`resumptionWhoseAnswerWasLostIsNotFencedByItsOwnFence`).

**A resumption with a new key was told that it was fenced.** The same check revoked the key of a publisher that had sent nothing, which freed its ID and forgot its resume code. Letting any resumption have a free ID would let in
a publisher that had been replaced, and turn its successor away. So a revocation now frees IDs only if the table is an eighth full, which is when they matter. If an ID has been freed, the resumption is told that nobody has it, and to open anew.
Tests: `FencingTest.publisherThatHasSentNothingResumesWithANewKeyAndItsPredecessorDoesNot`, `publisherWhoseIdWasFreedFromACrowdedTableIsToldSoAndNotThatItIsFenced`. The cost: up to an eighth of the table may stay with revoked keys.
