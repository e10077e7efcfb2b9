# An independent check of the budget

It read and tried [the budget](one-budget.md), the index of filters, the kept places, the start with many files and the FIX example's close, at c70a5cde4.
All runs had real processes on one host, at a load average of over 150, so nothing was timed.

## What it found

Two bugs that the budget had brought, [hang-1360 and other-1361](bugs/hang-1360-the-highest-max-sessions-left-no-room-for-filters.md). Each showed twice, passed its control, and is absent from 2acda214. Both are mended, and their cases hold.
Both lay at the limit of `max_sessions`, where the check did what an error message advised.

## What held

**Filters.** Each message was a function of its client and number, so each subscriber could tell by itself whether it had missed one, or got a wrong one. Filters had 1 to 4,000 ranges of all widths, with topics up to 2⁶³ − 1, and some named clients.
Subscribers came and went, and a tenth polled seldom. One crowd read from a relay. Another, of 30, read from the nodes with 20 ms of delay and with loss. Every few seconds a node or the relay was killed, or a node or a crowd paused.

| run | subscribers at once | deliveries checked | wrong or missing | lent after closing |
|---|--:|--:|--:|--:|
| short messages, 2% loss | 230 | 21.3 million | 0 | 0 |
| nine lanes, bursts of 60,000-byte messages, 5% loss | 70 | 3.4 million | 0 | 0 |
| jumbo frames, 2% loss | 1,030 | 18.9 million | 0 | 0 |

The near crowd's budget was nearly all lent in each run. The servers' loans were not read. Two further runs ended because the check's own program had too little heap: 40 MiB for 30 readers, and 300 MiB for 1,000.
The changelog's "about 1 MiB each" is needed, as a client reserves nothing and so refuses no reader.

**Kept places.** With two lanes and every place taken, nine revocations in a row, a step-down and a revocation just after the leader's death all succeeded, and no gateway lost its place.

**Files.** Folders of 0.3.0 with about 290 segments, some expired, were started, killed under load, expired again and restarted. The 232 segments that were compared stayed the same on each node until they expired.
The count of files is small, so the bitmap's page edges rest on `SegmentSetTest` and on reading. Nothing that is told of a listed name depends on the order, or changes the folder.

**FIX.** Two brokers sent orders through the close and ignored the Logout, and one answered it with a second Logon. That was done with ordinary hours, round the clock, and at the gateway's stop. Nothing traded after the close, no order was answered twice, and both were disconnected.

## The changed tests

| test | verdict |
|---|---|
| `FilterTest.tableFindsEachReader...` | Stricter: the old size of table, and two more. |
| `FeedBalancerIT` | The same. It only passes the host's new component on. |
| `FixSessionIT`, two new tests | Stricter since e2d1956a8, as they fail if the gateway never hangs up. |
| `FilteredReaderBudgetTest`, the long batch | Stricter: its batch now exceeds a reader's least room. |
| `StrideIndexesTest`, `LongArchiveTest` | New in these changes, and not eased since. |
| the case of dead C programs, with 130 crashes | **Weaker than with 100.** |

That case asks whether another key's subscriber gets into a relay that dead gateways have filled. With 130, the 109th gateway already frees the places, so the subscriber meets a relay that is mostly empty, and opened in 0.2 s.
A relay without the fix would fail the harness there, and not the case. The equal of the old 100 is exactly 108. With 108 the case holds too: the subscriber opened after 4.1 s.
`CClientIT.gatewayThatKeepsCrashing...` also frees the places through a gateway, but asserts that this opens, so it does test the rule.

## Leads that were not tried

- `ExtractReceiver.dropUnfinished` leaves the dropped part of a batch counted as unread until a whole batch comes. A reader whose flow restarts several times within one long batch could reach 2 MiB, and offer no room for good. A near reader of 0.3.0 had the same limit.
- A filtered reader that polls seldom no longer counts as distant, and got about 2 MiB for each poll. One that wants more than that in a tick never becomes level. It was not compared with 0.3.0.
- An operator's connection keeps its kept place after its command, so four long-lived ones could fill a lane's.
- Round the clock, a second Logon after the closing Logout is accepted on the same connection. By reading, an order can then be entered until the next Logout, and is cancelled only when the connection ends, about two seconds after the close.
- A subscriber that is dropped without `close` never returns its loan.
- Groups, and C and SoupBinTCP readers, were not run with an exhausted budget, nor was a start with millions of files repeated.
