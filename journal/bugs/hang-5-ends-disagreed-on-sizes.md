# hang-5: a new `mtu` or `session_window` stranded running clients

**Found by** an independent check of 9013643, which followed the runbook's rolling restart.

**How it showed.** With a lower `mtu` a gateway's messages were all unknown, and with a higher one a subscriber stopped, while `status` was healthy. With another
`session_window`, a gateway that insisted on shared memory had no pipe.

**Cause.** Each end filled datagrams to its own size and dropped longer ones, and short ones kept the session alive. A pipe was sized by the client's file, and checked against the node's.

**Fix.** `Hello` and `Welcome` agree on the lesser size of datagram, and a follower's `Want` tells its replicator. The `Challenge` names the size of a shared pipe.
An inquiry has no handshake, so every node takes datagrams of Ethernet's size.

**Test.** `RollingRestartTest`.

**Cost.** Four bytes more in each of those messages. A running client uses a higher `mtu` only once it has read the new file.
