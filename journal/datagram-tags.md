# Which tag goes on every datagram

**Problem.** A forged datagram must not publish, vote or acknowledge, and replicated bytes are a way to publish, so every
datagram needs a tag. Keys went in with the first version, because adding them later would have changed every size
and every measurement. At peak the leader checks about 0.9M small datagrams a second and seals 0.4M full ones, and may
allocate nothing.

**Options**, in ns a call with the JDK's primitives; worst of five rounds, on a Xeon with SHA and AES instructions:

| | 64 B | 300 B | 1,456 B | allocates |
|---|--:|--:|--:|---|
| HMAC-SHA256 through `Mac` | 409 | 542 | 1,345 | 48 B |
| HMAC-SHA256 through `MessageDigest` | 288 | 417 | 1,219 | no |
| AES-GMAC | 367 | 402 | 790 | 0.9–2.3 KB, for the nonce's `init` |
| AES-CMAC | 67 | 247 | 1,092 | no |
| LightMAC | 102 | 290 | 1,149 | no |
| PMAC, masks computed as it goes | 72 | 224 | 798 | no |
| **PMAC, masks in a table** | 89 | 127 | 218 | no |

**Choice.** PMAC. The first version used HMAC (ca1a275); b92cc90 replaced it. Its blocks are independent, so one ECB call
runs them through the processor's wide AES units. It needs no nonce, so a repair can be the same bytes as the original.
Secrets are still derived with HMAC-SHA256.

**The catch.** The JDK has AES but not PMAC, so the mode's 60 lines are ours. They are held to the published vectors.

**Wrong guess.** We expected the change to lift the leader over 2M msg/s. It did not: in three alternating runs both
versions still fell behind once (1.87M). The same thread had other work to lose (replicator-threads.md).

**What keys cost the peak.** Against a throw-away build of d17a48b in which `Wire` neither makes nor checks a tag, alternating
at 2M msg/s on disk (32 cores, AMD EPYC): p50 was 1,019, 1,065 and 1,047 µs with tags, and 1,095, 1,050 and 943 without. The
medians are the same, and the pairs differ by −7%, +1% and +11%, which is the disk's own drift.

## Three quarters of a tag were not AES

**Problem.** The cipher took 80 ns of a full datagram's 390. The rest went to masking and summing the blocks, in loops that were unrolled by hand.

**Options**, in ns a tag on one core of an EPYC, with the launcher's flags; the best of 500 rounds:

| | 80 B | 208 B | 1,456 B |
|---|--:|--:|--:|
| mask while copying, unrolled by hand | 60 | 102 | 390 (257 in one run of nine) |
| **copy, then mask in place in a plain loop** | 56 | 72 | 190 |
| the same, compiled while only 16-byte inputs had been seen | 92 | 208 | 1,130 |

**The trap in the last row.** The launcher has the compiler keep every branch, so a method is compiled once and for all. A call in a loop that had not run
by then is not inlined ("low call site frequency"), not even Agrona's accessors of 9 or 10 bytes. `-XX:MinInlineFrequencyRatio=0` did not help. Raising
`-XX:MaxTrivialSize` did, and the launcher now sets it to 12. A value of 35 made no difference to a whole cluster's median (440 against 401 µs, one run each),
and neither did the compiler's usual flags (411).

## PMAC was fast only with AVX-512

**Problem.** A quiet machine held only 4.9M messages a second from 8 sockets, and its profile was unlike that of the machine on which PMAC had been chosen. `PacketMac` took
101 of the 198 ns that a follower's consensus thread spent on a message, and half of a replicator's time. That processor was an older EPYC. The JDK runs ECB through wide AES units only with AVX-512,
and otherwise calls a stub for each block. `-XX:UseAVX=2` shows the same on any processor.

**Options** for the hash of a full datagram, in ns on one core of an EPYC with AVX-512; the best of 1,500 rounds.

| | 64 B | 208 B | 496 B | 1,456 B | 1,456 B, AVX2 |
|---|--:|--:|--:|--:|--:|
| NH on 64-bit words, two passes in one loop | 12 | 27 | 71 | 161 | 168 |
| the same in two loops | 18 | 37 | 93 | 190 | 205 |
| **NH on 32-bit words, four loops, which the compiler vectorises** | 29 | 40 | 81 | 99 | 124 |
| the same in one loop, which it does not | 20 | 52 | 143 | 313 | 323 |

Half as many passes would halve the cost, but a forgery would then succeed once in 2<sup>63</sup> tries, which is weaker than before.

**A wrong choice first.** abc9caa3 took the first row, followed by two blocks of AES, as it does not depend on the compiler. On the older EPYC it still took 35 ns a message, a quarter of a follower's
consensus thread, and with AVX-512 it was slower than PMAC.

**Choice.** The third row. The compiler unrolls a loop only as far as its length so far justifies, so datagrams under 137 bytes take the fourth row's loop, which gives the same sums.
Whole tags, in ns, the better of two runs. The first four rows are of one sitting, and the last two of a busier one, in which the rows of 64 bits took 283 and 358 ns for a full datagram.

| | 60 B | 200 B | 500 B | 1,456 B |
|---|--:|--:|--:|--:|
| PMAC, AVX-512 | 89 | 67 | 120 | 171 |
| PMAC, AVX2 | 61 | 94 | 191 | 463 |
| NH of 64 bits, AVX-512 | 66 | 76 | 121 | 256 |
| NH of 64 bits, AVX2 | 61 | 76 | 124 | 259 |
| NH of 32 bits, AVX-512 | 79 | 95 | 113 | 184 |
| NH of 32 bits, AVX2 | 90 | 113 | 136 | 176 |

[The entry on the rate](raising-the-rate.md) has the effect on a cluster. There are no published vectors for this combination, so the test compares it with a plain rendering of the manual's definition.
