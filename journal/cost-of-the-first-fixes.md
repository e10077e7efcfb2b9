# What the first fixes of 0.4.0 cost

**Question.** Several fixes touch a message's path: the budget's windows, the index of filters, a group's wrapper for handlers, a node's thread for presence, and the limit on a new message. They were written on a crowded host, so none was timed alone. Did they cost anything together?

**Method.** 2acda214 and 5bf329e38 took turns, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Each turn was three runs of `kestrel bench --rate 2000000`. Every run is shown, in order and in ms. All held the rate, with no violation, and no subscriber fell behind.

| | 2acda214 | 5bf329e38 |
|---|---|---|
| on disk, 8 s: p50 | 1.04, 0.95, 0.91 | 0.96, 0.96, 0.81 |
| p99 | 3.7, 2.5, 2.5 | 2.5, 2.5, 2.1 |
| the leader's cores | 10.3, 10.4, 10.4 | 10.4, 10.4, 10.1 |
| on tmpfs, with the leader killed: the wait at that fault | 28, 16, 32 | 23, 20, 30 |
| 2,000 subscribers in 12 groups behind four relays, 20 of everything and the rest of ten topics: p99 of acknowledgments | 1,515, 4.9, 4.6 | 4.9, 5.3, 4.9 |
| p99 of deliveries | 1,580, 10.4, 9.3 | 11.7, 10.4, 9.0 |

The first turn of 2acda214 waited three times as long for its host's cores as any other, and its run with the kill had a p99 of 1.4 s too. That was not traced, and is no gain of the fixes.

**Answer.** No cost shows beyond the spread between runs. Not timed: the highest rate, a C gateway, a MoldUDP64 line, a lone filtered reader 80 ms away, and `bench/fan-out symbols`.

**Lines.** `core` grew from 95,383 lines to about 99,060, where the aim was no growth. We had guessed that deleting wire version 8 would pay for the new rules. It gave back about 740 lines, and the budget and the members' states took over 1,000 each.
