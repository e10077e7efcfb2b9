# Messages that do not fit a packet

**The problem** is [hang-1064](bugs/hang-1064-one-message-stopped-readers-and-lines.md). The log took 65,536 bytes. A SoupBinTCP packet holds 65,534, or 65,526 with a time, and a line carried 1,450.
[An earlier decision](nothing-dropped-without-a-word.md) rules out skipping such a message, and any packet that stands in for it.

## Who refuses a long message

| option | verdict |
|---|---|
| Lower the limit everywhere | A retry of a message that is in the stream would be refused, and a service could not replay an output that it has published. |
| Only the leader refuses | The refusal frees a number, so every message behind it is refused too. Until now a message of a wrong length took no number. |
| Only the client refuses | Gateways of 0.3.0 would still get such messages in. |
| A new kind of answer | A client of 0.3.0 ends at a kind that it does not know, and the sequencer does not know a session's version. |
| **Both** (chosen) | The leader tells each session the limit with an optional notice, and the client refuses at the offer. The leader refuses the rest with `FULL`, whose value had always been 0 and now gives the limit. An old client takes that for a refusal, and a new one also knows that resending is in vain. |

A service cannot pass an output that is refused, and one of 0.3.0 looks like any other twin. We thought of recognising an output by its trailer, but that may hold a position in another cluster's stream, so any value is possible.
The leader therefore spares twins, and a twin that is no service refuses for itself. A limit in `emit` would depend on the time of the raise, and copies would diverge.

## What a line does

A long message goes alone in one datagram, which IP fragments. In the ring it takes several slots, and the budgets for rewinds and replies count slots. Usual packets are as they were.

That leaves messages that are empty without their trailer, and those of over 65,485 bytes. Each ends the session. Numbers go on, because Nassau's client ignores names: if they began again at 1 it would take new messages for old.
That danger is real after a loss, so there the line still waits for an operator.

The hard part was the next session's name, which a relay that has restarted must get right although it stores nothing.

| option | verdict |
|---|---|
| Keep the name | Needs no state, but a handler may drop a session for good after its End of Session. |
| Record the last end in the log's client table | Exact, but the leader would have to know which relays strip trailers, and it changes the checkpoint and the inner loop. |
| A file on the relay's host | Does not help a relay on a new host, and it would still have to read all that came while it was down. |
| Read the whole feed at each start | Hours for a busy feed, nearly always to find nothing, and it needs the cold store. |
| **Look back a bounded way, and learn from requests** (chosen) | Exact for the last million messages. Beyond that the name can be wrong until a request meets the end, but a number means the same under every name, and each line answers all of them. |

The name is the session's first number plus a hash, so a request server can check any name without a list of sessions.

Nassau's client asks again at once if an End of Session arrives while it is in a gap. Unchecked, that exchange would use the whole budget for replies, so one address is told at most twice a second.
