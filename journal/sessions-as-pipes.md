# A publisher's session is a two-way pipe

**Problem.** The way in has many needs: messages of up to 64 KiB in 1,500-byte datagrams, loss both ways, a position
for *every* message, many publishers on one socket, shared memory as an equal, and a fail-over without a handshake.

**Options.**
- *Datagrams of whole frames, cumulative acks by sequence number.* This is what the floor does. It needs fragments for
  large messages, a second protocol for shared memory, and a lost ack loses positions, so the de-duplication path
  would run on ordinary packet loss.
- *A reliable byte pipe each way, with records on top.* Loss, order and size are solved once, by the same `Inflow` and
  `Outflow` as replication. Shared memory is the same two rings without the datagrams. Each request gets one answer,
  in order, so an answer is 16 bytes: "the next n are adjacent from position p".

We built the second. Its costs: one more copy in the lane, 320 KiB of rings a session on every node, and an 8-byte
token in each request, which lets the sequencer check a fence without any state for the session.

**Only the client keeps timers.** It knows when it is waiting. A probe's reply shows a loss in either direction, so a
lane scans no sessions for retransmission, and an idle gateway never acknowledges acks.

**Pipes outlive leaders.** Resetting a shared-memory pipe safely is hard, so epochs are in-band: the node says
`LEADING`, the client says `BEGIN`, and answers before `BEGUN` are dropped. The same step serves a retry that needs the
archive: the answer is `AGAIN`, and the client begins again 2 ms later. No queue of deferred answers exists.

**Unknown messages keep being sent.** If a timed-out message were dropped, the next would be a gap and the publisher
would be stuck in doubt. "Unknown" allows it to get in later, so it stays in the outbox and the numbers stay dense.

**Opening names the fence that it replaces.** Otherwise a dead process's delayed request could fence its successor.

**What cannot be done.** A twin that resends after a fail-over cannot tell its own first copy from its twin's, so both
may be told "duplicate". An independent check found this. Telling them apart would cost bytes in every frame, so it is
a documented limit.
