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

## When repairs are lost too

[An independent check](check-of-the-release-as-a-stranger.md#the-receiver-that-never-caught-up) found that Nassau's client never caught up with 1,000 messages a second once 2% of the unicast replies were lost as well as 2% of the line.
Every test had lost only the line's packets. One reply in fifty cost a second, so repair by unicast ran at about 330 messages a second.

`LossyReceivers` models that client under a simulated clock, with a round trip of 0.2 ms, and reproduced it. Each cell is the worst lag in messages, over three seeds of 30 s at 1,000 packets a second, for one receiver and a loss of 2%.

| option, each alone | line | and replies | and requests | verdict |
|---|--:|--:|--:|---|
| as it was | 1,004 | 16,777 | 21,959 | The lag grows for as long as the feed runs. |
| rewind 4,000 packets, as a window of 4 s would | 1,004 | 11,920 | 21,892 | A rewind is as lossy as the line, and rewinds more than doubled the line's traffic. |
| send each reply twice | 1,004 | 1,004 | 19,264 | Each copy draws a request, so the requests double in every round trip. One seed sent 439,894 replies, against 925. |
| two packets for a request | 1,004 | 1,004 | 18,905 | The same storm: 434,734 replies. |
| send the reply again on a timer | | | | Not built. Silence also means that the receiver is level, so a crowd's packet would go out a fourth time. |
| **a heartbeat on a timer (chosen)** | 5 | 5 | 604 | At most 1,832 replies. |

The client's habit that ruins the third and fourth options makes the last one work. In a gap, it answers **any** packet that is not ahead of it with a request for what follows that packet, even a heartbeat. Out of a gap it does nothing.
So a heartbeat with the number last asked for means "ask again if you still need to". It covers a lost reply, a lost next request and a rewind's lost first packet, and resends no message on a guess.
It often covers a lost first request as well, as a reminder of the last gap arrives during the next.

A reminder that crosses the next request draws a stale one. Answering that starts a second chain of requests, which only a loss ends, so a receiver more than 2 ms away would gain a chain with every packet.
The server drops that echo, as TFTP does. It cannot drop every request for an earlier number, since a handler that buffers may have several gaps open.

### Many receivers

Requests that were suppressed get no reminder, so a crowd of 2,000 costs about 15 heartbeats. The price, which is the known issue slow-894, is that receivers with independent losses use up each other's three resends, and wait out their second. With all three kinds of loss:

| option | 10 receivers: worst, mean | 50 receivers: worst, mean | the 50 are level after the end |
|---|--:|--:|---|
| as it was | 24,665, 12,713 | not run | |
| reminders (chosen) | 2,936, 1,012 | 4,110, 2,476 | not in 20 s |
| also remind the suppressed, after 500 ms | 2,972, 672 | 2,993, 2,055 | in 13 s |
| remind them after 128 ms, and serve one that still asks by unicast until it is level | 764, 125 | 1,128, 269 | in 1 s |

The last is clearly better here, and was left out because it gives up the aim: a crowd that is 128 ms slow, or that loses the rewind too, could be sent 2,000 copies. It is the next step if many lossy receivers matter more than that aim.
One receiver's worst lag was 0.7 s at 10,000 and at 30,000 packets a second, and 3.8 s at 1,000 with 10% of everything lost.

A wrong turn: the first table showed no recovery at 10,000 a second. The model had never completed a read from the stream, so a receiver that fell off the test's small ring got nothing.

### With Nassau's own client

Three nodes and two relays ran in an unlinked namespace, where the firewall dropped 2% of both lines and of all unicast from the relays. One relay had reminders and the other did not. A leader was killed, and then the relay that had them.
Of 48,450 messages at 1,000 a second, the old line's receiver had 20,316 six seconds after the last. The new line's four had all, in order, within 5 s of the last; three of them also lost 2% of their requests, and one of those started 36,000 behind.
Sampled every 2 s, their lag was mostly under 100 messages, and at most 2,306 apart from the relay's restart (3,283).

The crowd was timed again, with `rate=100 receivers=2000 lose=1`, on a busy host. In three runs each on 14 cores, taken alternately, every lost packet was resent three times. The slowest receiver had it after 65 to 72 ms with reminders, and 58 to 193 without.
Three earlier runs had everything on four shared cores. **One with reminders collapsed:** a packet was resent 12 times, and receivers ended seconds behind. The other resent three times, and the one without reminders six times.
That was not traced. The likely cause is older than reminders: a crowd that is slower than the hold-off starts new rewinds, and on loopback each rewound packet costs the line's thread 4 ms.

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
