# One budget for a process

Memory was bounded for each object, and never for the process. A filtered reader might cost its source 544 KiB and its own process 128 MiB, and three classes each guessed how many sessions the
same heap would hold. An independent check ended a relay with 2,000 readers, all three nodes with 3,000, and a distant relay with 20 ([crash-1050](bugs/crash-1050-distant-filtered-readers-filled-the-heap.md),
[crash-1051](bugs/crash-1051-slow-replays-ended-a-distant-relay.md)).

## The rule

`Budget` divides the heap: five eighths are reserved, an eighth is lent, and a quarter stays free. A session reserves the least with which it can go on at all. Whatever only makes it faster is a loan, which may be
refused. A loan may be no larger than what stays free, as with dynamic thresholds in a switch.

Five eighths were chosen so that the launcher's heap holds the same 13,312 sessions on a node as before. An eighth lets a lone reader in a relay borrow 33 MiB.

## What was considered

All but the last two were rejected by reasoning, and not built.

| option | why not |
|---|---|
| Reserve each session's worst case. | 4,096 readers at 544 KiB are 2.1 GiB, so the heap would hold a tenth of the stated crowd. |
| One pool for reservations and windows. | Under dynamic thresholds a crowd of N leaves only 1/(N+1) free, so windows would keep newcomers out. |
| An equal share for each borrower. | Thousands of live readers that need a few points would hold a lone replay to the same. |
| Room only by what the reader has consumed, as in TCP. | A distant reader that is idle when the stream jumps to its peak would need several round trips to catch up, and `FarFilteredReaderTest` allows it less than one. So a reader that has run dry also gets room in advance, but only from the upper half of what is lent. |
| Merge a full ledger's points. | A repair would no longer match a datagram. Waiting is simpler, and is the back-pressure that is promised. |
| Sparse lists in place of the bitmaps of marks. | For 5,000 readers of ten topics they are only about four times smaller, still need a bound, and put pointer chasing into each turn. |
| Take room back at once when a reader turns out to be slow. | This was the first draft. What was on its way would be dropped and asked for again, which a node takes for a full link. The offer now shrinks at once, and the room stays for 0.5 to 1 s. |
| Separate bounds for indexes and marks, of 80 and 64 MiB. | It was built, and the relay grew by 227 and 205 MiB, where the check allows 200. It was also a weaker promise than the 80 MiB that were stated. |
| One bound of 80 MiB, and nothing else. | The relay still grew by 161 to 204 MiB in four runs. `System.trim_native_heap` then freed 73 MiB: on a busy host many compiler threads start, and the C library keeps up to 30 MiB for each. So the launcher now gives a relay three, as it does a node that returns. What that costs a relay's warm-up has not been measured. |

## What is easy to get wrong

- A reader must always take the rest of an unfinished batch, whatever its room, as it can free nothing before that is whole. So a session reserves for the longest batch.
  The first test of that passed with the rule switched off, as two lanes never make a batch of over 256 KiB. It now has nine.
- The window counted an empty datagram as about 50 bytes, while it took over 150 of the heap, or a jumbo frame's 9,000 if that buffer was reused. Room is now counted in heap, and spare buffers are kept by size.
- A source kept the furthest limit that it had been offered. It now follows a filtered reader's latest offer. A source of 0.3.0 does not, and the reader then drops what it cannot hold.
- The first run of the check's case after the fix proved less than it seemed to. Its 3,000 readers share one process, whose own budget now holds them back, so the nodes were never asked for much. The run below with
  0.3.0's client, and `CrowdsIT`, which gives each reader a budget of its own, are the ones that test the server.

## Measurements

The launcher's heap and collector, on one 32-core host at a load average of about 100. Heap is what is alive after a full collection. One run each.

| run | 2acda214 | now |
|---|---|---|
| a relay, 2,000 readers that poll every 3 s | out of heap after 11 s | 32 MiB |
| the nodes, 3,000 such readers | two nodes out of heap | 37 MiB |
| the nodes, 3,000 readers 80 ms away that pause once | all three out of heap | 45 MiB |
| a relay 6 ms from the nodes, 20 slow replays | out of heap | runs |
| a relay with 40 threads, 800 wide ranges | out of heap | 24 MiB |
| the same 3,000 distant readers, with 0.3.0's client | | 98 MiB |
| a relay's one thread, 2,000 readers of 8-byte messages, outside the heap; three runs | 1,700 MiB | 138 to 163 MiB, the compiler included |
| 200 filters of 10,000 topics, processor time for a message | 14 to 19 µs | 4.3 µs, idle time included |

The first column's first and fourth rows were run again here, and its others are the check's.

`CrowdsIT`'s 400 readers took 229 MiB with every loan granted, where it allows 115. `bench/fan-out symbols` and a real distant reader at the peak have not been timed since, as the host was never quiet.
No run has yet taken a cluster to all of its limits at once.

## What is not in the budget

Memory outside the heap has a bound for each thread or lane, which [the table](../docs/internals/limits.md#7-overload-pushes-back) lists, and no common one. A node's descriptors do not grow with its sessions, so only a relay counts them.

A reader that joins still has each stride that it reads marked again for all readers, and one that leaves costs a copy of each of its topics' lists. Both grow with the square of a crowd that comes or goes one by one.
