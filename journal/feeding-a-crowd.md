# Feeding 2,000 sockets from one sender

**Problem.** 2,000 subscribers on 2,000 sockets of one host read 2k msg/s from one follower, and all lose one packet.
The slowest repair took 641 ms and, on a second try, 2.3 s, against a target of 100 ms. Both were on a busy machine.

**What was changed, in order.** The figures are from a quiet machine with 32 threads.

| step | slowest repair | delivery p99 |
|---|--:|--:|
| gather; hear up to 256 datagrams a cycle; repair at once; ask a busy source less | 252 ms | 3.9 s |
| the same without spinning | 415 ms | 2.9 s |
| four feed threads, dealt to once 64 sessions exist (5 runs) | 67–212 ms | 1.2–3.4 s |
| dealt by challenges | 22 ms | 14 ms |

**First wrong guess: that it was a NAK storm.** It was bandwidth. 2k msg/s sounds like nothing, but 2,000 copies are
700 MB/s, each datagram needs its own tag, and one thread sent less than that. Without any defence the same run had
three times the NAKs (24,859 against 8,356) and a similar repair time (341 ms). The defence earns its keep against a
receiver that never stops: 2.7 MB of repairs in a second instead of 332.

**Second wrong guess: that four threads were then in use.** Readers that start together are all challenged before any
has a session, so a rule that counted sessions left them on the first thread. `Switchboard` counts challenges.

**With relays** (12 of them, 20k msg/s, so 6 GB/s) the machine is full, and the slowest repair took 0.4 s. With the JVM held
to AVX2, as on the EPYC, tags were 58% of a feed's profile and the kernel 27%; at the readers, 36% and 11%, and the
bench's own hash 12%. One run a step, on the EPYC unless it says Xeon:

| step | slowest repair |
|---|--:|
| a relay's mirror does not spin while its feed gathers | 486 ms |
| the nodes do not spin either (`spin=0`), which also makes batches larger | 234 ms |
| gather for 24 or 48 µs a reader instead of 8 | 107, 247 ms |
| 20 µs, and at most 128 KiB on its way to each reader (Xeon, two runs) | 118, 152 ms |
| **64 KiB** (five runs) | 55–74 ms |

We looked for time to save, but the delay was a queue. A repair needs two rounds of the reader's thread, and a round
took as long as emptying 125 sockets of up to 1 MiB each. Now the backlog waits at the feed, where it is only a position.
Deliveries are still 0.2 to 0.5 s late, as the machine is no faster. With AVX-512, and before the window, the same case
was repaired in 11 ms. A live reader in a crowd gets at most 64 KiB a round trip, so distant ones want a relay of their own.

**A faster tag was measured and not taken.** Without AVX-512 a full datagram's tag takes 630 ns, 469 of them in the JDK's
ECB. Its CBC *decryption* does the same blocks in 167 ns, so PMAC over the inverse cipher would halve the cost. But there
are no published vectors for that.

**Not chosen.** One tag for all readers would let any of them forge the stream for the others. A relay still has one
thread, because it has one port; run more relays.

**Readers go back to their first relay.** With 100 subscribers and four relays at 5k msg/s, three of the relays sent 272,
35 and 32 MB (the fourth was killed), as all stayed with whichever had answered first. Afterwards, with no kill, the
four sent 140 to 171 MB each.

**Shared memory.** A subscriber copies 16 KiB at a time into an array, which the JDK checksums in place. We kept the
checksum, though the writer has verified the same bytes, so that damaged memory is still never delivered. The gain was
not measured apart, and a delivery still costs about 105 ns with the bench's hash.

2,000 of them at 100k msg/s ran 1.3 s late. A leader that spins makes batches of one or two messages, and the profile had
the checksum at 17%, a walk over the frames to check their lengths at 23%, and the bench's hash at 33%. The checksum
already shows that those frames are the ones that the writer walked, so that walk went. It did not help: 1.4 s, as the
readers still need more than the 21 threads that are left. Larger batches do, and `spin=0` gives them.
What was done about that is in [spinning-on-a-full-host.md](spinning-on-a-full-host.md).
