# Feeding 2,000 sockets from one sender

**Problem.** 2,000 subscribers on 2,000 sockets of one host read 2k msg/s from one follower, and all lose one packet.
The slowest repair took 641 ms and, on a second try, 2.3 s, against a target of 100 ms. Both were on a busy machine.

**What was changed, in order.** The figures are from a quiet machine with 32 threads.

| step | slowest repair | delivery p99 |
|---|--:|--:|
| gather; hear up to 256 datagrams a cycle; repair at once; ask a busy source less | 252 ms | 3.9 s |
| the same without spinning | 415 ms | 2.9 s |
| four feed threads, dealt to once 64 sessions exist (5 runs) | 67–212 ms | 1.2–3.4 s |
| dealt by challenges | not yet measured on a quiet machine | |

**First wrong guess: that it was a NAK storm.** It was bandwidth. 2k msg/s sounds like nothing, but 2,000 copies are
700 MB/s, each datagram needs its own tag, and one thread sent less than that. Without any defence the same run had
three times the NAKs (24,859 against 8,356) and a similar repair time (341 ms). The defence earns its keep against a
receiver that never stops: 2.7 MB of repairs in a second instead of 332.

**Second wrong guess: that four threads were then in use.** Readers that start together are all challenged before any
has a session, so a rule that counted sessions left them on the first thread. `Switchboard` counts challenges.

**Not chosen.** One tag for all readers would let any of them forge the stream for the others. A relay still has one
thread, because it has one port; run more relays.

**Readers go back to their first relay.** With 100 subscribers and four relays at 5k msg/s, three of the relays sent 272,
35 and 32 MB (the fourth was killed), as all stayed with whichever had answered first. Afterwards, with no kill, the
four sent 140 to 171 MB each.

**Shared memory.** A subscriber copies 16 KiB at a time into an array, which the JDK checksums in place. We kept the
checksum, though the writer has verified the same bytes, so that damaged memory is still never delivered. The gain was
not measured apart, and a delivery still costs about 105 ns with the bench's hash.
