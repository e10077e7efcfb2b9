# Replaying 8M messages a second

**Problem.** A replay from disk ran at 4 to 6M msg/s. The feed spent 1.3 s of CPU on a GB, 42% of it on tags, and the
reader pays for each tag again. So even a free sender would have left the reader too slow.

**Options**, with `bench/fan-out replay`. The aim is 1,100 MB/s.

| step | MB/s |
|---|--:|
| a reader on the node's host is *lent* the bytes (Xeon) | 785 |
| three threads read the disk instead of one (Xeon) | 1,272 |
| the same on the EPYC | 1,067 |
| the bench times one delivery in 16 instead of one in 4 (three runs) | 1,219–1,227 |
| over UDP, with one look-up and one lock for a turn instead of for each datagram (EPYC) | 764 |

**Loans.** The feed's stride cache for local readers lies in shared memory, and a `Loan` names a slot where a `Supply`
would carry bytes. Windows, NAKs, seeking and the change of source stay as they were, so there is still one read path.
The reader copies, checks the slot's stamp, and then verifies the batches as always. If it came too late it asks for
bytes for a second, since a slow reader could otherwise lose every loan.

**Wrong guess.** That loans alone would do. The profile then showed reader and feed both waiting, and the one librarian
busy a third of the time: it read 128 KiB, waited, and left the disk idle while it verified. The reads stay small
[unless the disk is busy](returning-at-peak.md), because a write that publishers wait for may queue behind one.

**Not chosen.** Letting subscribers open the segment files: they would need the data folder's permissions, and a second
read path that knows of recycling, damage and the cold tier. Dropping tags on loopback: any local user could forge the
stream. A faster tag: see [feeding-a-crowd.md](feeding-a-crowd.md).

**What is left.** From another host, a replay reaches 5.6M msg/s on this processor. The default `replay_per_second` rose
to 1,280 MiB, which is 9.8M.
