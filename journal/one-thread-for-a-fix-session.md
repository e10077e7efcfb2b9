# One thread for a FIX session

## The problem

QuickFIX/J 2.3.1 touches a session from the socket's thread, a dispatcher and a timer, and [the gateway](fix-gateway.md) added two more. The dispatcher's queue does not say which connection a message came on.
So a disconnection overtook a Logon, a reset overtook a report, and a dead connection's messages were taken minutes later. Each lost an order, left one in the book, or stopped the gateway.

## The decision

`FixSession` takes a session's messages, runs its timers and stores its reports on one thread. QuickFIX/J's acceptor only listens, decodes and does TLS.
The thread never waits for a cluster. A message that must wait stays in its connection's queue, uncounted, and ends with that connection.

| the other way, which was not built | why not |
|---|---|
| Guard each callback | QuickFIX/J skips callbacks, and its reset takes no lock that an application can reach. |
| Refuse session hours | Every real venue has them. |

The gateway's filter for overlapping writes is gone, as only one thread writes.

## What it costs

A session's orders are not parsed while its reports are being synced. The rate of one session was not measured again.
