# hang-266: after the founders were replaced, a running program could open nothing new

**Found by** an independent check of 2467017b.

**How it showed.** After a move to another site, open gateways went on. But a new subscription or twin found no node, a relay rejected every SoupBinTCP publisher, and a promoted copy of a service published nothing.

**Cause.** Each connection and subscriber had a `MemberDirectory` of its own, which began from the cluster file as it was at the start.

**Fix.** A `Host` holds `KnownMembers`: the latest list that the program has learned, for each cluster ID and list of founders. `MemberDirectory.ofProgram` starts from it and adds to it. A SoupBinTCP session has a host of its own, and so is given the relay's latest `Cluster`.

**Test.** `ProgramMembersTest`. At first it passed without the fix, as its client was given the simulator's cluster file, which follows each change.

**Cost.** One volatile read in a subscriber's look at its sources. A program that has learned of a move no longer turns to the founders for what it opens, so restart it if the cluster is then formatted on the founders' hosts. For a client with nothing open, see [hang-500](hang-500-an-idle-client-learned-no-members.md).

**Not taken.** Passing one directory to every constructor would change the polling API, and leave programs that use the released one with the bug.
