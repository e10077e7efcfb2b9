# loss-840: a rollback that was proven to one voter was forgotten at its restart

**Found by** an independent check of the fix of [loss-610](loss-610-voters-ignore-a-relay-that-knows-more.md), on real processes.

**How it showed.** A subscriber read from node 0 alone, and all three volumes were rolled back. Nobody was elected, and `status` named no cause.
Once the subscriber had ended and node 0 had restarted, acknowledged positions were used again.

**Cause.** The proof was in one node's memory. Only that node marked its disk, so a majority still seemed intact.

**Fix.** While a node checks for a rollback, its `Announcement` has the proven end and its stream's ID. Peers of that stream and history take it as proven to them.
A node that counts already passes nothing on, as it ignores proofs itself. No rule of the election changes.

**Test.** `RollbackBesideReaderTest.proofThatReachedOneVoterOutlastsItsRestart`.

**Cost.** 16 more bytes in an announcement. The case with a voter down was fixed later, under loss-610.
