# Topics, filtered reading and limited keys

## The problem

Every reader was sent every broker's orders. In an independent trial, `sub --client 12` took 40.7 MB to print 100 short orders, and no relay could face a customer.

## What travels

| option | |
|---|---|
| A second protocol, of matching messages with numbers of their own | It needs its own gaps, repair, flow control, staleness and change of source. Not built. |
| The stream with the others' payloads blanked | Batch and frame headers are still 12% of it, and name every client. Not built. |
| **An image with the same positions, in which all that is unwanted is zeros, sent as runs** | Chosen. The image is a function of the position, so any source can send any range, cut anywhere. `SendWindow`, `ReceiveWindow`, seeking and the choice of source are used as they were. |

- Both checksums of a kept batch are erased. They are linear in its bytes, so a broker could have searched for a rival's short order that fits them.
  The price is that a filtered reader cannot notice a stream that was replaced without a word.
- A `SKIPPED` frame counts the messages that were left out, so message numbers stay the stream's.
- Zeros do not show where batches start, and a reader's position must be one. So each datagram names its last boundary.
- A turn is measured in bytes sent, not in positions covered. Repairs still count positions, which overcharges them.

## What it costs the source

Filtering each reader by itself would copy, verify and parse the whole stream for each. A feed instead keeps a `StrideIndex`: that work is done once, and each
reader scans two plain arrays.

Three replays each of 3M messages of 120 bytes with `sub --via udp`, from a cluster on four cores of a busy machine, with the JVM's start included:

| filter | messages printed | seconds | bytes that the feeds sent |
|---|--:|--:|--:|
| none | 3,000,108 | 5.9 to 7.0 | 408.5 MB |
| a rare topic | 100 | 1.2 to 1.5 | 24.6 kB |
| the topic of nearly all | 3,000,000 | 5.4 to 7.9 | 425.6 MB; the third run's counters read 70.5 MB, which was not explained |

Many filtered readers on one feed have not been measured.

## Keys

The limit is part of the grant, so the key's secret vouches for it, and relays learn it from the ticket as they do the rest. A key without a limit derives its secret as
before. A role for each kind of limit would have needed no new fields, but would have tied topics to the range of client IDs.

## SoupBinTCP

A SoupBinTCP client finds its place by counting packets. If others' messages were left out, a client that reconnects would ask for too low a number, and get its own
fills again. So each is an empty packet of 3 bytes: 6 MB/s at 2M messages a second, against 246 MB/s for the whole stream.
