# wrong-246: `verify` blamed a healthy node for a revoked key

**Found by** an independent check of 2467017b.

**How it showed.** It said that node 0 does not answer.

**Cause.** `Operator.learnMembers` dropped the answer that names the revocation.

**Fix.** It now fails with that answer, for every command that calls it.

**Test.** `KeyChangesIT.verbsThatFirstAskForTheLeaderSayThatTheirKeyIsRevoked`.

**Still open.** A key with a wrong secret gets no answer at all, and `verify` then still names a node.
