# wrong-3, for publishers: a retry was called expired, and so sequenced, though its first copy was kept

**Found by** an independent check of 9013643.

**How it showed.** Other bytes under a number that subscribers still got were called sequenced: by a leader with a smaller disk than its peers, and after the store's mount had been away.

**Cause.** The leader took its own oldest position for the cluster's, and cached that answer for good.

**Fix.** A number from before the leader's archive is `EXPIRED` only if that much is [on record as expired](wrong-3-missing-called-expired.md), and otherwise `MISSING`. Both are *unknown* to the caller, each with its
reason. The cache holds that a number is too old only until the archive reaches further back. A search also gallops past a hole in the store, which used to fail retries of numbers far from it.

**Test.** `MissingOrExpiredTest.leaderThatKeepsLessThanItsPeersCallsNoRetryExpiredOrSequenced` and `holeInTheStoreFailsOnlyTheRetriesWhoseFirstCopyIsInIt`; `RecallTest`.

**Cost.** A new answer on the wire. The leader does not fetch the first copy from a peer that has it, so such a retry gets an error, and not its position, until another node leads.

**After the fix.** The audit saw a retry of an expired number called missing. Nodes expire a segment moments apart, and the leader cannot tell whether a number is in what only a peer still has. It now waits 2 s
for its peers before it says so (`MissingOrExpiredTest.retryIsNotCalledMissingForAPeerThatExpiresAMomentLater`).

**The rest.** The leader now searches its peers' archives for what it lacks, by reading strides from their feeds (`PeerRecalls`). The search is the same code as its own, turned into steps that each ask for a stride.
`MISSING` is left for when no peer supplies it either. A node has one more thread, and does one such search at a time, which reads up to a segment and a stride for each step of the bisection.
Tests: `MissingOrExpiredTest.leaderThatKeepsLessThanItsPeersComparesARetryWithTheirCopy`. The test that demanded `MISSING` there now demands it while the peers' reads hang.

An independent check of 20dc3a8 also saw the waits of 2 s add up, one for each client of a connection, until its other messages timed out. There is now one wait for all, and peers that have failed are left alone for
3 s (`MissingOrExpiredTest.waitsBeforeRetriesAreCalledMissingDoNotAddUp`).

A further check hung one peer's disk, and the search gave up before its `Upstream` had left that peer. It now outlasts that, and after 3 s goes on without holding up any connection
(`MissingOrExpiredTest.retryIsComparedWithOnePeersCopyThoughTheOthersDiskHangs`).
It also ran four such clients at once, and two starved. Clients now queue for the search, which keeps its sessions and reads on from a client's last run (`MissingOrExpiredTest.clientsTakeTurnsAtThePeers`).

It was suspected that slow peers give a false `MISSING`. They do give one after 3 s, as a longer wait would time out the connection's other messages. But it says only that the leader does not have the copy, and to retry; the search goes on, and
a later retry is compared (`MissingOrExpiredTest.retryThatSlowPeersHaveNotSuppliedInTimeIsComparedWhenItIsSentAgain`). Its text now says that a peer may yet supply it.
