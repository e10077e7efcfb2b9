# What ends a FIX session's orders, and what a reset may discard

An independent check tried other systems' bug reports on the example's gateway. Three held for it too.

## A full log pipe turned off cancel-on-disconnect

The session's thread logged the disconnection before it cancelled, and waited there for good. An order traded 20 s after its connection had closed.
Cancelling first would mend that one line, but QuickFIX/J, MINA and four of our classes all print. So the gateway replaces `System.err` with a bounded queue, as the nodes do. The nodes' class is in the command line's module, which the examples cannot use.
The price: a line may appear a moment after its event, and a crash of the JVM can lose the last ones.

## A step back of the clock hid a dead connection

QuickFIX/J measures silence by the wall clock. After a step back of two minutes, a silent connection lasted for 15 intervals, and its order traded.

| option | verdict |
|---|---|
| Give QuickFIX/J a monotonic time source. | Not built. The same source decides session hours, so a clock that was wrong at the start would never be corrected, and orders would outlive the close. |
| Add a watchdog beside its timers. | Not built. A step forward would still cut off every live session, and after a step back no heartbeat would be sent. |
| Leave its timers off, and keep our own (`FixHeartbeats`). | Chosen. An acceptor's timers run only once it is told the interval. The settings keep their meaning. |

## A logon with ResetSeqNumFlag lost a fill

Sessions that reset themselves already kept each report until a TestRequest confirmed it. The others trusted the store, which any logon can empty. Now every session confirms its reports and its Rejects, which removed three conditions.

Keeping only the reports that were stored while the counterparty was away would have been cheaper. But a report that is written to a connection which has just died is lost in the same way, and nothing but an answer tells the two apart.
A session without hours still stores a report at once, so that it arrives by FIX's own resend as before. The price is a TestRequest for each group of reports, which shares the group's sync.
