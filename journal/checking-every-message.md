# A fast reader checks every message

**Problem.** A reader of over 256,000 messages a second read the clock for one message in 16. If its handler stalled, or its JVM paused, it got up to 15 stale messages untold.

The table gives the time to copy, verify and deliver a 120-byte message to an empty handler, in batches of 32. Each is the best of 20,000 rounds, in three runs on a busy AMD EPYC.

| how it learns that time has passed | one reading, ns | a message, ns | stale messages untold |
|---|--:|--:|---|
| A precise clock for one message in 16 | 29 | 11.4 to 12.2 | 15 |
| A precise clock for each | 31 | 40.9 to 41.7 | none |
| `CLOCK_REALTIME_COARSE`, by an ordinary foreign call | 12.7 | not measured | none |
| The same, by a critical call, with a thread-local buffer | 7.6 | not measured | none |
| **The same, with the reader's own buffer** | 4.9 | 16.4 to 16.9 | none |

The coarse clock only says whether the kernel has ticked. If it has, the boot clock gives the age, so a step of the wall clock changes nothing.

This is not free: 5 ns for each message of a fast live reader, or 1% of a core at 2M a second. A slower reader pays 5 ns where it paid 29, and a replay checks no message.

The floor would be one load from memory, and we found no sound word to load. A thread that writes the time stops with the reader in a collection or under SIGSTOP. A node's shared
memory is absent over UDP, and stands still if the node dies. The kernel's own time page has no stable layout.

A stall between the check and the handler's first instruction cannot be seen by any check.

**Test.** `BacklogTest.aFastReaderThatStallsWithinAPollIsToldBeforeItsNextMessage`.
