# Catching up across a long link

A standby that had fallen behind across 80 ms did not catch up at the peak in five runs ([members.md](members.md)), and a relay there got 52 MB/s.

## Reproducing it

The simulator ran three voters at 275 MB/s, with the real 64 MiB segments and an MTU of 1,500. The far host was paused for 1.2 s, so that it needed the archive. Its link had a queue of 4 MiB unless the table says otherwise.
Each figure is the rate of the copy in MB/s, from one run. The simulator gives processors no limit, so this shows the protocol alone.

| link to the far host | before | a pace that follows loss, and 72 strides | one cut for each loss | the cut at once, and 128 MiB |
|---|---|---|---|---|
| 1,250 MB/s | 415 | 800 | | |
| the same, with 0.01% loss | 340 | | | |
| the same, with 0.2% loss | 280, and it fell behind without any pause | 350 | | 590 |
| 400 MB/s, of which 382 are payload | 382, but live it fell to 36, with 151 MB of repairs | 100 | 335 | 365 |
| 320 MB/s, with a queue of 1 MiB | | | 240 | 280, and 300 once settled |
| a relay, 1,250 MB/s | 50 | 420, after 100 MB of repairs | 460, after 60 MB | |

The relay's later runs had 0.01% loss. The publishers' p99 stayed between 0.90 and 1.03 ms in every run.

The first guess, the handshakes of the copy, was wrong: they cost half a second once. The cause was that **every limit was a number of bytes, counted from the first gap, and none was a rate that the link had shown.**

- The source pinned 32 strides until they were acknowledged. That is 415 MB/s, and about the stream's own rate once a loss makes each wait two round trips.
- The fixed pace of 600 MB/s overran any narrower link or slower receiver. The loss then made hundreds of gaps, of which the receiver kept 64, so it dropped everything beyond them.
- A relay had 4 MiB.

## The rule

Within the congestion window nothing changes. If the least round trip is 5 ms or more, a standby or relay is sent more, at a pace that follows what the link delivers (`LongPath`). The windows, the tables of gaps and the
pinned strides only have to be large enough not to be the limit. So on a path with heavy random loss the old controller still decides, and a near standby is now treated as a voter is.

| tried | result |
|---|---|
| Set the pace from the bytes that were delivered in the last round trip. | It collapsed on a narrow link. After a cut the window holds the sender back, so little is sent, and old gaps then look like total loss. |
| Count each gap once, and none that was sent before the last cut, as NewReno does. | 335 of 382. The cut came at the round's end, so the first repairs left at the old pace and were lost again. |
| Cut as soon as a sample of 1 MiB shows loss. | 365. With jumbo frames and 1% loss, four gaps in a sample happen by chance, and the pace collapsed. So a sample needs 16 gaps. |
| Do not ask again for gaps while earlier repairs keep coming. | After a pause, 60 MB of repairs for a gap of 60 MB, where there had been 100. |
| Send a lone repair twice. | At 1% loss, a repair was lost in one round trip of four, and each such loss stalled the window. Without this the copy ran at 470 MB/s, and missed the limit of `SecondSiteTest`. Losses that come in bursts will gain less. |
| Leave the longest gap out of each sample. | Real processes showed the need: the copy fell back from 410 MB/s to the stream's rate. In the simulator, a receiver that stalled for 15 ms in each 300 overflowed its socket, and each such gap halved the pace. It was 256 MB behind after 3 s, and is now level by then. |

Pacing the whole congestion window, as TCP does, was not built. That window counts from the first gap, so it must be two or three times the path's own size, and says little about the link's rate.

## With real processes

Three voters and the far process shared one host, on tmpfs, with `delay = "80ms"` in the far one's cluster file. It was stopped for 1.5 s, which left it about 540 MB behind. Other work used 5 to 22 of the 32 cores, so these are
all the runs, and no averages. The last four carried the peak's 275 MB/s as 250,000 larger messages, to spare the processors.

| build | far process | the source's window for disk reads | result |
|---|---|---|---|
| without the last row above | standby | not recorded | It gained for 1.5 s, and then stayed 400 MB behind. |
| final | standby, twice, and a relay | 1 to 38 KB | None gained. In two of these runs the cluster itself could not carry the peak. |
| final | standby | 65 to 490 KB | Level after 4.1 s, at 360 MB/s with the handshakes. |
| final | relay | 1 to 2 KB | It kept up until the pause, and then did not gain. |
| final | relay | 19 to 440 KB | Level after 4.5 s. |
| before | standby | mostly under 21 KB | It did not gain, so this run does not show the old protocol's own limit. |

**So there is a second cause,** which was [taken up later](bugs/slow-690-a-stalls-backlog-starved-a-standby.md). While the log's writes are late, for whatever reason, [the disk's scheduler](disk-scheduler.md) leaves almost nothing for other reads. A voter's catch-up may then go first. A standby's may not,
as it must never slow the cluster. Whether those reads would really have delayed the writes on a host that was short of processors is not known. No run at 2M messages a second on a quiet host has been made.

Voters keep their 4 MiB. Subscribers keep 1 MiB, as a distant site should have a relay.
