# Fuzzing behind the seal, and showing that the instruments bite

**Problem.** Every datagram is dropped unless its tag is right, so a fuzzer that sends raw bytes tests only the tag. The
danger is a holder of a valid key. And the simulator has one thread, so it says nothing about memory ordering.

**Choice.** Each fuzzed input gets a fresh simulated cluster with real clients. The harness overhears the handshakes,
derives the sessions' seals, and injects datagrams whose numbers are nearly right. The test is what matters to a user:
no node stops, and an honest publisher is still served. A fresh cluster holds the fuzzer to 60 to 400 inputs a second,
each with up to 48 datagrams; in return a finding repeats from its file alone. A long-lived cluster was not tried.

**A wrong guess.** The first harness looked healthy, with coverage still rising, and found one real bug: a `State` with a
role or node out of range threw in `status`. But with two known bugs put back, it found neither. A third of its datagrams
to a feed were `Bye`, after which the rest of the input met a closed session; and it sent clients kinds that did not fit
the session. With `Bye` made rare and kinds matched to sessions:

| bug put back | first harness | second |
|---|---|---|
| a `Demand` near the largest position overflows the feed's check | missed in 2,923 inputs (70 s) | found at 485 (15 s) |
| a `Found` with an unknown result throws in the subscriber | missed in 11,044 (70 s) | found at 527 (15 s) |
| the lane does not check the key's range of clients | found at 3,129 (22 s) | that target did not change |

These are single runs, on a busy machine. So were these, of 100 s each, which found nothing more:

| target | inputs | target | inputs |
|---|---|---|---|
| lane | 17,328 | damaged segments, ballot and start | 6,344 |
| shared-memory pipe | 39,200 | batches | 38,540,172 |
| feed and inquiries | 10,808 | cluster file | 231,506 |
| peers | 21,369 | key file | 238,332 |
| clients | 16,883 | | |

That is little for the cluster's targets. Files with a correct checksum over false contents are fuzzed only as far as
`Chain`: the ledger trusts what verifies.

**jcstress**, in the short mode that `mvn verify` runs, with one check removed at a time:

| removed | forbidden outcomes |
|---|---|
| `TermBuffers.copy`'s look at the floor after copying | 4.8% of 597,701 samples |
| `MemoryPipe`'s look at what the reader has consumed | 89% of 467,141 |
| `Doorbell`'s look for a ring before it sleeps | a lost ring after 9 good samples |

These show missing checks. They ran on x86, where loads and stores are seldom reordered, and no fence was removed, so
they are no evidence that the fences are right for ARM.

**What reading found, and what a property found.** `HostileTest` holds seven bugs that came from reading the code; each
test failed before its fix. The worst reported one message's position for another after a listener had thrown. A
property of `Ledger`, that starting from any checkpoint gives the leader's own table, found an eighth: an epoch whose
marker spilled into a new segment was missing from that segment's checkpoint.
