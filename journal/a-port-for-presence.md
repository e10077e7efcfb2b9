# A port for presence

**Problem.** A venue cancels orders on `silent`. Reports of presence shared a socket and a thread with orders, so an overloaded leader could not tell a dead gateway from one whose reports it had dropped or not yet read.
[The first fix](bugs/wrong-975-silent-behind-a-full-socket.md) slowed the count by up to 32. An independent check then starved a lane of its core on real sockets. A dead gateway was reported after 24 s, or not in 60 s. And 7 to 179 of 420 live ones were
reported in 7 runs of 8, with hardly any drops: 8 MB of socket holds many seconds of reports, and that time had counted as listened.

No function of the drops can mend both. The reports need a way that orders cannot fill, within a node's 20 ports, all of which have a use at nine lanes.

| option | why not |
|---|---|
| A second socket on each lane's port, with `SO_REUSEPORT` and a filter that steers by the message's type | It would serve 0.3.0's gateways too. But the sender's segmentation and the receiver's coalescing join a report to the orders before it, and the filter sees only the first. The starved thread would still be the reader. |
| The leader probes an overdue gateway | The probe leaves through the starved lane, and the answer needs a safe socket anyway. |
| The consensus thread reads a socket of reports at each look | At 4,096 sessions that is about 400 datagrams in one go, in front of every message. |
| One thread takes the reports, and hands them to the lanes to be decrypted | It needs no new key, but waits for the starved lane. |
| Reports under the client's own key, with no session | A node that has restarted could not tell a replay. |
| **A thread of its own, on the port of the replicator that a node would have for itself** | Chosen. That port is free on every node, and every client can work it out. |

None of the others was built.

**Decisions.**

- The copy is a plain `Presence` under a key derived from the session's, since a session's key belongs to its lane's thread. The lane still gets the original, which alone carries closings and requests for the time.
- The key outlives the session. A starved lane closes sessions whose keep-alives it has dropped, and is slow to finish handshakes, while the client goes on reporting under the old key.
- The leader trusts the port for a publisher only once it has heard that publisher there, and not because of its version. So a firewall that blocks the port costs promptness, and causes no false `silent`.
- Followers get copies too. Otherwise a new leader would never have heard a gateway that died just before the election, and would judge it by the slow time.
- Twins may be of different releases, so one that reaches the port proves nothing of another. They are silent once the port's timeout has passed since any was heard, and the lanes' timeout since one was heard only there.
- For gateways that depend on the lanes, time has passed only when the backlog of that moment has been read. "When the socket was last empty" would never come under a lasting overload, and the kernel's timestamps would cost every packet something.
  So at a sweep the lane asks how many bytes wait, and counts them off. The kernel's figure includes its overhead, which errs on the late side. The factor of 32 stays for them.

**Cost.** Two more datagrams a second from each connection to each node, and a thread on each node that wakes for them. A lane does one subtraction for each datagram, and one more system call in 100 ms. Each session has one more key at each end.

**Left.** A gateway of 0.3.0 can still be reported late, and falsely if all its reports in 32 timeouts are dropped. A gateway that dies before its first copy, within half a second of opening, is judged like one.
Requests for the time and closings still pass the lanes, so an overload delays them.
