# hang-122: a moment's shortage of threads ended a loop for good

**Found by** an independent check of 2bccf5ee, which lowered a process's limit on threads for 3 s.

**How it showed.** A relay never answered a SoupBinTCP login again, and stayed ready. A client never looked a host name up again, and was stranded when the name moved.

**Cause.** Both loops start a thread for each task. That throws an `OutOfMemoryError`, on which the JVM does not exit, and which ended the loop's own thread. The S3 agent's loop had the same fault.

**Fix.** The failure costs only that task: the connection is closed, or the name is looked up a second later. A `Kestrel` whose thread cannot start also closes its sockets. No other loop of a node, a relay or a client starts threads.

**Test.** `SoupServerTest`, `HostNamesTest.aLookUpThatGetsNoThreadIsMadeAtTheNextRefresh` and `AgentTest`.

**Cost.** None. A login that meets the shortage is closed with no reason; the relay logs one.
