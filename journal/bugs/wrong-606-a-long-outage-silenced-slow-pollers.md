# wrong-606: a long outage silenced gateways that poll slowly

**Found by** an independent check, on real processes.

**How it showed.** After the network had been down for over 10 s, a live gateway that polled only every 1.5 s or less often was reported as `silent`. In the simulator so was one behind a relay after a shorter outage, and one whose leader had just started on an empty disk.

**Cause.** Each needed a handshake before it could report, and that takes three polls. The nodes had dropped its session, or the new leader's announcement was stuck in a closed tunnel. The allowance of wrong-552 went only to a node that had started on a log.

**Fix.** A session's silence counts only while its node is in touch with a leader, so an outage ends none. A connection that doubts its leader reports to every node.
Every node gives the allowance, counted from when it was first in touch with a leader, except to the gateways that its sessions name.

**Test.** `SlowPollerTest`, and `PresenceTest.gatewayThatPollsSlowlyIsNotReportedAfterALongOutageOfTheNetwork`.

**Cost.** A node that is out of touch keeps dead sessions until a newcomer needs their places. While a leader is in doubt, a connection sends its reports once for each member.
After all nodes have restarted, the allowance runs from the election, however long that took to come.

**What that left.** A second check showed it again, behind a relay and with another leader. A connection reported before the `Hello` that ends a session only for the node that it took for the leader.
It now does so for any node. It also tells every node whenever a report is two gaps late, as a program that polls so seldom has had no time to doubt.

**Not taken.** An allowance after each outage would have delayed the report of every gateway that died in it by 9 s.
