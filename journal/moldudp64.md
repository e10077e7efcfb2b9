# MoldUDP64: identical lines, and repair that ends

**The problem.** Venues send market data as MoldUDP64, on an A and a B line. A trial with Nassau's client had shown that the protocol's own repair, one packet by unicast for each request,
never ends at 100k messages a second, since that client drops all that follows a gap. The aims were 2M messages a second on one line, and that a packet which 2,000 receivers lose is resent at most three times and slows no publisher.

## Where packets end

| option | verdict |
|---|---|
| When the subscriber has nothing more | The usual way, but it depends on timing, so two relays would differ. |
| By size alone | A quiet feed's last message would wait for ever, and boundaries would depend on where a line started. |
| Where the timestamp changes | Two batches can have the same one, and one relay may read them in one poll and the other in two. |
| At the end of each batch, and by size (chosen) | A poll never ends inside a batch, so nothing waits. The public client does not mark batches, but positions, timestamps and, for the rest, a bookmark give them away. |

## Repair

Nassau's client decides much of this, so its source was read first.

- In a gap, it sends a request after **every** packet that it can use. A rewind of K packets to 2,000 receivers draws 2,000 K requests, which must cost next to nothing. So every rewound packet is held off, not only the first.
- After a request that goes unanswered, it waits a second. Suppressing every request during the hold-off would therefore cost a second for each packet that is lost inside a rewind. So the next two requests for a packet are answered by unicast,
  which makes the three of the aim. For the same reason, requests beyond the budget for replies wait in the socket.
- It leaves a gap only when a packet ends exactly at the highest number that it has seen. So a rewind repeats the packets as they were, and a reply never has more than was asked for.
- It never looks at the session's name. So a line does not start the next session by itself.

A table of each receiver's last request could tell one that lost part of a rewind from one that is merely slow. It was not built: it needs a timeout, and a crowd on a busy host would exceed any.

One thread sends and answers, so the ring needs no lock. A second reads what the ring lacks from the stream, since a relay that restarts has an empty ring, and a stock receiver starts by asking for message 1.
