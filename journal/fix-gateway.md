# The FIX gateway

## The problem

FIX has its own sequence numbers and store, and so has Kestrel. A gateway can die between writing one and writing the other, in either direction.
Nothing may then be lost or doubled. The gateway is an example and on no critical path, so at first it was not timed.

## Choices

| question | chosen | the other way, which was not built |
|---|---|---|
| How is an order entered once? | The gateway returns to QuickFIX/J only after the commit. After a restart it reads its own requests back, and drops a resend whose ClOrdID and MsgSeqNum it finds. | MsgSeqNum cannot be Kestrel's sequence number: heartbeats leave gaps in it, and a logon may reset it. Publishing without waiting would lose orders that QuickFIX/J had already counted. |
| Where is an order's state? | In the results. The engine repeats each request that has a note, so the reports are a function of one topic. | Merging the two streams gives no fixed order, and a cancel that comes too late has no result to wait for. |
| Who sends a reject? | It takes the same way through the engine. | A direct answer is quicker, but overtakes earlier answers and is sent twice after a crash. |
| How is a report sent once? | It carries its position, and a restart skips up to the newest in QuickFIX/J's store. Version 2.3.1 stores before it sends. | A separate file alone is not atomic with the store. The store alone is emptied by a reset. So the greater of the two counts. |
| Where is QuickFIX/J? | In `lib/fix`, as a provided dependency. | In `kestrel.jar` it would add 5.8 MB that no node uses. |

## What went wrong

- **A logon with a wrong password destroyed waiting reports.** The password was first checked in `fromAdmin`, the usual place. QuickFIX/J obeys ResetSeqNumFlag before that call,
  so the refused logon emptied the store, and the real counterparty never learned that its order had been cancelled. `FixGatewayIT` failed on that.
  `FixPasswordFilter` now checks before the session sees anything.
- **A client could not learn an auction's price.** The engine gave it only on the market's topic, which a broker's key cannot read. It now also goes to each client that traded.

## A resend beside a live report stalled the session

Under load, a broker sometimes got no more reports after the gateway's restart, although the gateway had stored and sent them all. It stopped in the middle of a resend.
QuickFIX/J resends outside the lock that it takes for new messages, and MINA's encoder has one queue for each connection, which each writing thread drains without a lock.
We infer that one message was lost there; the broker does not ask again while its first request is open. A filter now lets one thread write at a time.
The stall showed in two runs of three before that, and in none of six after.

An independent check confirmed the inference. A thread that has queued its write goes on draining the encoder's queue, finds the other thread's message there, and puts it into its own, still queued, write.
The first message is never sent. `SerialWriteFilterTest` scripts that overlap, with and without the filter.

## From 135 orders a second to thousands

Each order waited for a commit and a sync of the received count, and each report for four more syncs. One session sent a burst of orders, which the engine rejected, so that each had one report, and the order of the reports was checked.
Both clusters and the store shared one busy disk. The three builds alternated three times, each with a freshly started gateway.

| build | orders in a burst | orders a second |
|---|---|---|
| before | 600 | 141, 150, 178 |
| reports share their syncs, and the received count is synced with them (`GroupCommitStore`) | 600 | 165, 219, 231 |
| and orders share their commits (`RequestPipeline`) | 10,000 | 2,945, 5,107, 10,195 |

We had expected the syncs to be nearly all of it, but the commit for each order then limited the rate. The second change was not timed without the first.

- A report's write is held until its group is synced. The count of sent messages is written only after the messages are synced, so QuickFIX/J's files keep their format and need no recovery.
- The first table above says that publishing without waiting would lose orders. So the count on disk now stays at the oldest order that is not yet in the stream, and the counterparty resends from there.
- Several requests can thus be resent, so the gateway remembers each MsgSeqNum of a ClOrdID, and not only the last.
- A session no longer stands still in an outage, which is what used to disconnect it. A thread now does that after two heartbeat intervals.
- Beyond its newest 10,000 messages, QuickFIX/J's store takes the first message that was stored under a number, which may be one that a crash left unsent. The gateway now has it index them all.

A cancel still waits for its order's position, so a session that cancels each order at once makes a commit for each pair.
