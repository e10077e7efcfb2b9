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

**Gateways.** They do not stop the voters, which is now [an assumption](../../docs/internals/assumptions.md#no-unannounced-rollback). [They end loudly instead](../a-gateway-that-was-told-more.md). What follows is why.

- **Gateways hold no proof.** Nor do readers of shared memory or of a relay, though their relay does. An acknowledgment has no room for one, so this was tried in the simulator, and not kept:
  a lane sent a proof, as an optional answer at its sweep every 100 ms, to each gateway that had been acknowledged since the last, and the gateway repeated it in every `Hello`. That took 50 lines, and stopped the voters in only 4 of 10 timings.
  - It held in both runs in which the gateway had been idle for a second and the nodes were down for a second or more, and in one that was idle for 150 ms.
  - It failed in both runs in which the nodes died within 30 ms of the last acknowledgment, before a sweep. To close that gap, every acknowledgment needs a proof, which costs each message's path a keyed code and 32 bytes.
  - It failed in 4 of 5 runs in which the nodes came back at once. By reading: an idle gateway probes every 500 ms and says `Hello` 150 ms later, while the voters listen for 250 ms. Closing that gap slows every start after a power loss.
  - It changed the outcome of `ColdCheckTest.voteThatRestsOnTheOperatorsWordMakesTheWinnerCompare`, which was not traced, and it adds up to ten datagrams a second for each gateway of a healthy cluster.

  So a fix is possible, but it is neither small nor free.
- **A proof of a later history is ignored.** So a loss can still be accepted on folders from before an unrecorded one. A drill's history is a later one of the same stream too, and a relay that had followed it would otherwise stop the real cluster.
