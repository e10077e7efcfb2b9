# Filters are sets, and windows count bytes sent

**Problem.** An independent review measured [filtered reading](filtered-reading.md) with scattered symbols, and found three faults.

- The scan compared only a filter's least and greatest topic, so every reader walked every frame.
- The 15th range was stretched over all the rest. A reader of 50 symbols wanted 10% of the stream, and was sent 81%.
- The window was 1 MiB of positions. At the peak that is 3.6 ms, even for one rare symbol.

Reading the code showed a fourth: each reader zeroed and then scanned its ring for the whole stream, and sent a status for each 64 KiB of positions, 4,400 a second.

## Finding a message's readers

| option | verdict |
|---|---|
| Push: walk a batch, and append each message to its readers' datagrams | It serves only readers that are level. Repairs, replays and readers with a full window need a second path. Not built. |
| Lists from topic to frames in each stride, which a reader merges | No state for each reader, but a reader of 1,000 topics would make 1,000 look-ups for a batch of 50 messages. Not built. |
| **Walk each stride once, and set a bit for each reader that the table names** | Chosen. Live readers, repairs and replays read the same bitmaps. When a reader joins, a stride is marked again at its next use, so there is one path. |

`FilterTable` lists each topic, up to 20,000 for a filter. A wider filter is asked about each message. Blocks aligned to powers of two would index any range, but one reader of "5 and above" would then cost every message 60 look-ups,
and 10,000 wide ranges would take a million entries.

The cache of indexed strides held 8, which is 28 ms at the peak. Readers that drift further apart would each index the stream alone, so it now holds one for each reader, up to 64.

## The window

| option | verdict |
|---|---|
| A byte stream for each reader, as in TCP | All of `SendWindow` would apply as it is. But the feed would keep each reader's unacknowledged bytes, and version 8 would need the old path beside it. Not built. |
| **The same datagrams, and a ledger at the feed that maps positions to bytes sent** | Chosen. It costs 16 bytes for each datagram on its way, and both releases speak it. |

A datagram may be cut anywhere, so the ledger can interpolate inside one, and a repair of half a datagram is still right. For a reader of the whole stream the ledger is empty, and maps each position to itself.
The search for a path's size now works for filtered readers too, which replaced their minute of smallest datagrams.

The reader keeps only the runs, and lays out one batch at a time. Two sources of different releases may send different images of a batch, so a new flow starts at a batch's boundary.

In the simulator, at 290 MB/s and 80 ms away (`FarFilteredReaderTest`), with frames of 1,448 bytes:

| topics of 5,000 | lost | oldest message on arrival | bytes on the wire for each wanted |
|--:|--:|--:|--:|
| 50 | 0 | 41 ms | 1.12 |
| 1,000 | 0 | 41 ms | 1.04 |
| 500 | 1% | 130 ms | 1.08 |

**What that broke.** A paused reader's socket now holds seconds of the stream, in few bytes. It read 32 datagrams a poll, and took itself for level while it was 40 MB behind, so a service's copy
offered outputs that the stream already had. A filtered reader now empties its socket at each poll. That alone made it worse, 17 duplicates against 1, as the copy polls its inputs first. So its gate also goes by how far its inputs have got.
