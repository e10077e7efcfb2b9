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

## Figures

[The reference](../docs/internals/feeds.md#speed) has those of a quiet machine. The following are single runs on 16 cores of a busy one.

| case | result |
|---|---|
| 2M a second of 120 bytes | The line's thread took 68% of a core. |
| 2M of 40 to 200 bytes, and a receiver that sleeps | 1.2 and 1.4 s behind, in two runs. |
| the same, and a receiver that spins | 95% of a core, and a p50 of 5.4 ms. On loopback the sender had been paying to wake the receiver. |
| the same, with `mtu=9000` | 55% of a core, and a p50 of 1.1 ms. |
| 500k of 40 to 200 bytes, and one receiver that loses a packet | Mended in 1 to 3.2 ms, by rewinds of about 33 packets. |
| message 1 onwards, by requests alone | 114k messages a second for a Python script, and the slowest reply took 142 ms. |

Equal sizes hid the limit at first: a run of equal packets crosses the kernel as one, and unequal ones cost about 4 µs each. MoldUDP64 allows no padding, and a second sending thread would reorder.
A packet that 2,000 receivers lose was tried only at 200 messages a second, since one thread makes all 2,000 copies on loopback. Loss at 2M a second was not tried.

tshark first called many packets malformed. It had captured runs on loopback before the kernel cut them up. With `gso_max_segs 1` it decoded all 9,906 packets, heartbeats, requests and replies, with no error. No End of Session was captured.
