# loss-610: rolled-back voters ignore a relay that knows more

**Found by** an independent check of the assumptions, by reading. The simulator shows it.

**How it showed.** As [loss-603](loss-603-voters-ignore-a-standby-that-knows-more.md), with only a relay left running.

**Cause.** A reader told the nodes nothing of what it had seen. Nor could its bare word count: any holder of a reader's key could then have every disk marked as lost.

**Fix.** A current node's `Offer` has a keyed code of its commit position, founders, stream and history (`CommitProofs`). A reader repeats the last one in each `Demand`, and `RollbackCheck` treats it as it does a standby's commit.
Only nodes can make a proof, and a true one refuses no rightful leader, so the model's rules stand. A node that counts already ignores proofs. No wait was added: the check listens for 250 ms, and a reader retries every 160 ms.

A reader keeps the last proof, not the highest. Otherwise one that had missed a rollback would stop the cluster at some later power loss.

**Test.** `RollbackBesideReaderTest`, which also has a forged proof, an earlier stream's and a drill's, and `CopiedFolderIT.subscriberRevealsARollbackThatTheFoldersDoNotShow`.
The tests of a rollback that nobody sees now stop their relay first, as it gave 25 of them away.

**Cost.** 8 more bytes and one AES block in an offer, and 16 bytes in a demand.

**While a voter is down.** The voters that answer may just lag, so none marks its disk. They told each other ([loss-840](loss-840-one-voters-proof-is-forgotten.md)), but forgot the proof if the reader ended and all restarted.
A voter now saves it in `committed`, once every voter that answers has lacked it for as long as marking would take. The next commit that it records takes the proof back, so one that a cluster has passed over stops no later restart.
`RollbackBesideReaderTest.proofThatCameWhileAVoterWasDown...` and its three tests of a `savedProof` show that. It costs 16 bytes in that file, and restarting no longer gets the voters past a proof: they need a latest folder, or an accepted loss.

**Still open.**

- **Gateways hold no proof.** An acknowledgment has no room for one, so it would take a new answer on every message's path, or a periodic datagram to each gateway. That is possible, and was not built. Nor do readers of shared memory or of a relay hold one, though their relay does.
- **A proof of a later history is ignored.** So a loss can still be accepted on folders from before an unrecorded one. A drill's history is a later one of the same stream too, and a relay that had followed it would otherwise stop the real cluster.
