# The cold tier

**Problem.** Thirty days are 16 to 622 TB. They must be stored once, by a cluster whose members crash and change roles,
in a store that may be slow or down, and a five-second replay must not cost a segment of 64 MiB.

All figures are from a shared machine, at a load of 20 to 55 on 32 cores. Alternatives without figures were only argued.

## Decisions

**The store is the only record.** A catalog in the log would need the leader for each upload, and one on each node can
disagree with the store. Instead an index, written after the object has been read back, says that a segment is there. A
crash leaves at worst an object without an index. Each node uploads under its own name, because with one name a late
upload could replace a verified object, and not every store can put only if absent.

**Who uploads is a courtesy, not a lock.** Waiting one's turn by a timeout would make all three nodes upload whenever the
store is slow. So nodes tell each other what they are doing, and the first follower without a recent failure does it. In
all six runs at 2M msg/s, one follower uploaded every segment.

The simulator found the hole in that: a follower cut off from the leader alone still answered the other, which waited for
it until the disks were full. Now a peer that has stopped gaining segments loses its turn. Merely lacking the
segment would not do: a healthy peer may seal it a moment later, and both would upload.

A reading found another: a follower whose calls to the store hang never fails, so it kept its turn until every disk was full. It now loses it after
1,000 election timeouts without progress. That number was argued, not measured: a store that is only slow gains nothing by a second uploader.

**A zstd frame for each stride, at level 1.** Any stride is one ranged read, and the object is still a plain `.zst`.
Synthetic orders of 120 bytes (2,000 symbols, a few busy; padded to length; 16 publishers, where a venue has 400, which
flatters the frame headers), four segments each, whole segment against object:

| messages | ratio | CPU to compress, read back and hash 268 MB, JIT warm-up included |
|---|---|---|
| FIX-like text | 5.88 to 5.97 | 2.1 s |
| binary, with a random 8-byte token and about half padding | 5.23 to 5.26 | 1.4 s |

Peak therefore needs about two cores, so one thread would not do; `cold_streams` is 4.

**A slow store pushes back; only a stuck one refuses.** The first version refused as soon as the room was gone. In 5 of
500 simulated runs that turned a client away when the store was healthy and a few segments behind, as just after a start.
Now the sequencer stops taking messages, and refuses only when no room has come for 20 s, or for 3 s if a call has failed.

**A check that must be recent made an outage nearly fatal.** A node used to check the store's copy only within 16 segments of
recycling its own, and a full disk is the normal state. So an outage stopped publishing after 1 GiB, 4 s at peak, whatever the
disk's size, while the forecast counted all that was stored as room. The audit saw a leader announce 36 s and refuse after 5.
Now each segment is checked when it arrives, and again before it goes. At first the second look merely raced the recycling
(3589c83), and an independent reader showed a lost object slip through with a store that was only slow. Now it is required until the store has answered no check
for 2.5 s. The price is one more check a segment, and that an object which the store has lost since its first check goes unnoticed
if its turn comes in an outage. That takes two faults of the store; the alternative stops the venue for one. We did not put the checks on disk: a node that restarts
makes them anew, and the forecast counts the unchecked only while it is getting through them.

"Before it goes" first meant "among the oldest 16", which on a disk that is still filling is at once. The audit deleted objects, and three segments were lost.
The look now counts back from where a full disk would start. Two other rules had leaned on the early look, the head start of a fresh copy and the record of
what expired unstored; both need only the first.

**Cold reads have their own threads, queue and cache,** and peers are never offered them, so no catch-up waits for the
store. Until the store has answered, a node claims everything from position 0: calling a position expired is worse than
making its reader wait.

**The S3 client runs in a child process,** behind a Unix socket, so that its garbage and its classes stay out of the node.
We did not measure it inside one. What is left is not zero. Over about 24 segments, by `jcmd Thread.print -e`, each cost
11 KB to seal, and on the uploader 55 KB more; housekeeping allocates 60 KB/s besides. At peak that worked out to a young
collection every 3 to 8 minutes, so the young space is now three times as large. The one that we saw took 7 ms.

## Off-loading at peak

    mkdir /dev/shm/cold
    ./kestrel bench --rate 2000000 --set scrub_per_second=0
    ./kestrel bench --rate 2000000 --set cold_store=/dev/shm/cold

Runs of 8 to 20 s, with incompressible payloads, in the order made; they sequenced 1.69M to 2.00M msg/s. With a folder, every run off-loaded as fast as it
sealed, the scrub kept its 16 MiB/s, and the followers' average rose from 1.1–1.4 cores to 2.3–2.9.

| the nodes' data | p99 without | p99 with the cold tier and the scrub |
|---|---|---|
| on one disk | 11 ms, 1,055 ms | 5,130 ms, 3,731 ms |
| in memory | 2,678 ms, 5,675 ms, 1,240 ms | 7,768 ms, 121 ms, 2,791 ms |
| in memory, with S3Proxy on loopback | | 17,968 ms, at 1.43M msg/s and a load of 55 |

These say only that the machine was saturated. On an idle one (32 cores, AMD EPYC, d17a48b), alternating, with the nodes on
disk and the store in memory; p50 / p99 in µs:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| neither, 10 s | 1,181 / 2,236 | 875 / 1,679 | 1,089 / 2,273 |
| the scrub, 10 s | 1,019 / 2,306 | 1,065 / 1,930 | 1,047 / 2,024 |
| the scrub and the cold tier, 20 s (`bench/table venue`) | 1,104 / 3,168 | 1,002 / 2,038 | 1,051 / 2,265 |
| MiB waiting to be off-loaded, at the start and the end | 362, 193 | 231, 130 | 164, 190 |

The median p99 is 1.01 times that with neither, against an aim of 1.25; the three pairs give 1.42, 1.21 and 1.00. Off-loading
kept up, and took two to three more cores on one follower. It costs this little only since
[hashing gives way](cost-of-sealing.md).
At its default pace the scrub reads a sixteenth of what peak writes, so it cannot visit every segment at constant peak.

## Replay from disk fell short

The aim is 8M msg/s, as the disk gave 1.7 GB/s to `dd`. `./kestrel sub --from start --to-end --node 1 --client 7` read
2.96 GB in 4.5, 4.9 and 6.0 s, of which 1.0 s is its start: about 4.3M to 6.2M msg/s. The feed's thread was the limit, at
1.3 s of CPU a GB; the disk's reader used 0.4. We guessed at the search of the stride cache for each datagram, but
skipping it gained nothing (5.1 to 6.1 s). An MTU of 9,000 gave 3.6 to 5.6 s, so most of the cost is by the byte, and the
next suspect is the datagrams' tags. The default `replay_per_second` would itself cap a replay at 7.9M msg/s.
[lending-replays.md](lending-replays.md) goes on from here.
