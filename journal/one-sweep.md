# One sweep for all who are late

**Problem.** Each late reader fetched its own copy. Fifty replays need 14 GB/s merely to hold their place at the peak, and a node reads 1.3.
After a host's only relay had restarted, its subscribers never became level ([slow-18](many-hosts.md#slow-18)).

**The limit.** One pass at a speed of R, from a reader that is L behind a stream of s, ends after L / (R − s). With `replay_per_second` at 1,280 MiB, R is 4.6 s.
Each reader of shared memory must also copy and verify all that passes, which takes 0.08 to 0.2 of a core for each s. So 50 processes at three times the stream's rate need 12 to 30 cores, whatever feeds them.

**Design.** A node or relay runs one replay into a ring in shared memory. It starts at the oldest reader, and each of the others joins as it passes. This replaces [loans](lending-replays.md).
[The manual](../docs/internals/clients.md#sweeps) has the rules, and this page says where each came from.

## Results

Real processes at 2M messages a second of 120 bytes, with `bench/yardsticks/late-readers/run`. Three nodes kept their data on tmpfs, with one lane and no spinning. Every reader is a process of its own, and all hashes agreed in every run.

**On 16 cores of a machine whose other 16 were overloaded.** Each row is one run. The nodes and the publisher had 7 to 11 of the cores. *Before* is 3e604f28.

| case | before | with sweeps |
|---|---|---|
| 50 replays of ten topics, from up to 5 s back. The cores were short, so the stream ran at 0.9M to 3.6M. | None was level after 14 s. They were up to 5.8 GB behind, and the nodes had read 79 GB. | All were level after 6.3 s. The nodes read 36 GB. |
| 16 replays of the whole stream, from up to 8 s back | not run | Level after 4.8 s, with 5.2 GB read. |
| 8 replays of ten topics, from up to 6 s back | not run | Level after 3.1 s, which is 2.9 times the stream's rate. |
| The only relay of 16 readers is killed, and relays again 2.2 to 2.4 s later | None was level after 14 s. They were up to 2.2 GB behind. | All were level 4.0 s after it began. |
| 8 readers are frozen for 200 ms | not run | None was told. The publisher's p99 stayed at 1.1 to 1.5 ms. |
| 8 readers are frozen for 3 s | not run | Level 2.7 s later. The publisher's p99 was 1.2 to 2.1 ms while they stood, and 12 ms in the second in which they woke. |

In the last row all three nodes made a ring, the leader too, since a reader at first takes whichever node answers. A leader now ranks last. We also had a reader over UDP stay for 250 ms before it got a ring, and took that out: replays on a busy disk then missed their share in `BusyDiskScenarioTest`, on all 16 seeds. So a follower may still make a ring for a reader that only passes through.
In one more run of each, the leader then made none. The frozen readers were level after 2.1 s, and the eight replays after 2.6 s, which is 3.3 times the stream's rate.
**But the publisher's p99 was still 27 ms in the second in which they woke, and 116 ms as the replays began,** against 1 to 12 ms in most other seconds. So the leader's ring was not the cause.
The followers share their cores with the leader here, and both made a ring and compiled new code in that second. We did not trace it.
Eight readers whose relay was away for 2.6 s were level 2.7 s after it began again. That is twice the stream's rate, with a relay that had only just started. Nothing here was run on a quiet machine, on a real disk, or over a real narrow link.

## Choices that were argued, and not built

| question | chosen | not chosen, and why |
|---|---|---|
| How does a reader ask? | Over its session, with `SeatRequest`. | Through its page in shared memory, which is simpler. But a page proves no key, so a revoked reader on that host could have replayed 30 days. |
| Who finds expiry, damage and a loss? | The reader, by itself. A sweep that fails only takes its seats away. | A sweep that passes errors on. That would be a second copy of `SourceSelector`'s rules, and the two would disagree. |
| Who sets the pace? | The foremost rider, a quarter of the ring ahead. | The disk. A lone reader that is slower than the disk would be lapped again and again, and each lap wastes a ring. |
| How long does a reader wait for a sweep? | 5 s at the sweep's speed. Otherwise it reads by itself, with a small share. | Until the sweep comes. One who wants a minute of last week would wait for hours behind a replay of last month. |
| What if all rings are taken? | The largest crowd takes the ring with the fewest riders. | First come, first served. Three readers that are slow for good would keep a whole host from sharing. |

## What the simulator changed

`SweepTest` has a stream of 1 MB/s, and a disk that gives replays 4. Times are virtual, and each row is one seed, with the rows above it in place.

| case | before | what was wrong, and the change | after |
|---|--:|---|--:|
| Five readers 8 s late, and a newcomer at the start every 0.7 s | not level after 28 s | Three sweeps shared the disk evenly, so each ran at the stream's own rate. Now the foremost goes first, and the others get an eighth as much. This row's first figure had a stream of 250 kB/s. | level |
| The newcomers themselves, after the last has come | 78.7 s | They had formed a party for each 5 s, and the parties left one after another, each later than the last. Now all who queue behind a sweep count as having come together. | 6.7 s |
| Twenty quick readers among five that are slower than the stream | 19.3 s | A new ring is empty, so it looked as if the disk held it back. Each restart for a slow reader thus stopped the crowd's sweep. Now a reader is remembered as slow. | 11.0 s |
| Twenty readers behind a link of four copies | five never | A node lets a new flow grow slowly. After 200 ms the sweep seemed too slow to wait for, all read by themselves, and it stalled among them. Now a sweep has 3 s to gather speed. | all, on 12 seeds |
| Fifty over UDP, whose oldest comes a moment after the others | 9.3 s | A lone reader over UDP got no ring. Now it does, while others are late too. | under 6 s |

**A bug that a test found.** A feed first copied strides from the ring without verifying them. One flipped word in the ring was then sent to the reader that had just refused it, which ended with an error.

**A bug that reading found.** A rider whose sweep failed was barred for a fixed time. A reader can need 12 s to conclude that its place is missing, and each new seat restarts that. It is now barred until it has moved.

## Readers over UDP

They are riders too, but the feed copies the ring for them, and they never wait idle, as they would leave a source that supplies nothing.

**Wrong guess:** that the disk was their limit. With 50 filtered readers at the peak, on real processes, the sweep ran and 49 were still up to 2.9 GB behind after 10 s.
A trace of the seats showed five packs, each at half the stream's rate. The feed's thread indexes about 1.1 GB/s in all, however many share each stride. Its riders therefore looked slow, and so each pack got a ring.
Now a feed that has not been idle for 100 ms counts as the limit, and gives those who wait for a sweep two strides a second. In the next run the sweep went at 2.9 times the stream's rate while it gathered readers.
It then fell to 1.5, as its riders had spread over the ring, and each group cost an index of its own. **They were gaining, but after 8 s 47 were still late, by up to 1.3 GB.** Holding riders together in one stride is what is left.

**Half of the disk's turns, or three quarters?** `ReplayShareTest` holds that each of many replays gets half its share, and three quarters for the sweep broke that. "Give sweeps over half of the disk only while they gain too slowly" mended it, and was undone.
A sweep reads again what its first rider had read ahead, which is waste where all would have finished anyway. So readers over UDP now get a sweep only while they gain too slowly on the stream. The price is that on an idle stream they share only reads at the same position, as before.

Also tried, and not kept: using a rider's own read-ahead before the ring, which made riders fall out of it; and a read-ahead that grows step by step, which changed nothing.

## Waiting for a rider that is about to be lapped

"Try a sweep that waits a while before it laps a rider" holds the ring for up to a second, and then for a quarter of its time. Twenty-five readers of the whole stream, up to 6 s late, had eight cores, so the cores were the limit. Each row is one run.

| | last was level after | read from disk, where one pass is 3.8 GB |
|---|--:|--:|
| waits for nobody | 7.7 s | 12.9 GB |
| waits a while | 7.8 s | 7.2 GB |

It gained no time, and it lets one reader slow the others, so it was undone. It is the thing to try where readers are short of cores and the disk is short too.

## What is left

- A late reader reads by itself until it has a seat, for some tens of milliseconds. A crowd's first strides cost 6 MB in `SweepTest`, and can overflow a narrow link once.
- A ring is made when it is first needed. That took 0.4 s on a virtual machine whose pages had never been touched.
- A relay sweeps only for its own host. Its late readers over UDP go to the nodes, and share there.
- The rules take far more code than loans did.
