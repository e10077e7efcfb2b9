# slow-721: gateways that joined an overload starved the others

**Found by** the test for [slow-720](slow-720-a-new-leader-undid-every-cut.md), before its fault.

**How it showed.** Every 100 ms, one more gateway with a backlog joined an overloaded cluster. Half of the hundred had messages time out.

**Cause.** A gateway that wakes up goes first, with 100 ms of a fair share. That share was taken from the quickest connection, which was the last one to have woken up, and had had the whole cluster's rate.
So each burst earned the next, and the others got next to nothing.

**Fix.** `FairQueue` takes a share to be no more than the commit rate divided by the connections that wait. The quickest connection still sets the most credit, at two commits' worth.
A first try let it set that much of the burst too, and still failed with syncs of 5 ms.

**Left open as slow-726, and [since mended](../stalls-are-no-queue.md#credit).** An independent check showed such timeouts on a link with a deep queue. Commits then take 100 ms, and two commits' worth of credit is again more than a newcomer's share drains in time.
A trace shows the quickest rate at 1 to 3 MB/s while gateways join, and at 0.05 once they have stopped: a newcomer's first credit is served at once, and passes for a rate.
Three changes to how `SessionQueue` measures it still left 2,000 to 3,200 timeouts in the test, and were dropped: a least interval, counting the time that a session was idle, and smoothing the first samples too.

**Test.** `LongOverloadTest.gatewaysThatJoinOneAfterAnotherTimeNobodyOut`.

**Cost.** In an overload, a key with one connection has a smaller burst beside a key with many. Its share is the same.
