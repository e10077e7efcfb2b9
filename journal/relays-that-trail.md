# Relays that trail must gain on the stream

**Problem.** Four relays that had been frozen for 2 s at the peak [never gained on the stream](the-crowd-at-full-size.md#what-went-wrong-at-full-size) (slow-885). To read at three times its rate, they need 3.5 GB/s in all.

## Where the time went

A trace printed each feed's processor time and sleep, the disk's window, and each reader's lag, three times a second.

**Wrong guess:** that the disk's scheduler held the replays back, as a first profile showed the feed only half busy. Its window was never full. The feed never slept either, and had been waiting for a core.
The trace showed four causes.

| cause | evidence |
|---|---|
| A thread sent about 1 GB/s for each second on a core. | At an MTU of 1,500, the cipher took 33%, the kernel 31%, copies 12%, and the rest was flat. |
| All of a node's relays had one thread. | A node dealt its feeds 64 readers at a time, and a relay counted as one. In one run all four were on one follower. |
| The relays' own readers had fled to the nodes, and each got as much as a relay. | Relays had turns of their own only beside 16 times as many subscribers. |
| A relay that woke blamed its source for its own pause. | Its trial of the source had begun before the freeze. Relays swapped followers at once, and lost their windows. |

**The roofline of a thread.** With jumbo frames the cipher takes 36%, the kernel 34% and copies 16%, and a thread sends 1.5 to 2 GB/s on a loaded host. Every byte must pass the cipher and the kernel, so that is within 1.4 times of the limit.
One of the three copies could go, for about 4%. So no single thread can send 3.5 GB/s, and the rest had to come from more threads.

## What was changed

| change | by itself |
|---|---|
| Feeds use [jumbo frames](jumbo-frames.md), by the same probing as replication. The handshake already agrees on a size, so the wire did not change. | About twice the bytes for a second on a core, from traces of single runs on a loaded host. |
| A relay or peer counts as half a crowd, so a thread gets two. | In `FrozenRelaysTest`, where a thread sends seven times the stream, four relays that are 8 s late are level after 3.6 s. They took 8.0 s. That figure includes the last row. |
| In each cycle the relays first have twice as many turns as there are other readers. | There, a relay beside twelve subscribers is level after 2.6 s. It was not after 16. |
| A reader that has not looked at its source for half a second starts a new trial. | Not measured. |

| not chosen | why |
|---|---|
| A thread for each relay | On a large host each feed that has a reader spins, so that would cost cores all day. |
| Move a trailing relay to an idle thread | A node's feeds have ports of their own, and a firewall would drop answers from another. |
| Read from the leader too | Publishers wait for its link and its disk. |
| A relay jumps to the stream's end, and sweeps the gap | It moves the same bytes, and the live copy besides. |
| Turns of 248 KB on a node whose feed is busy, as on a relay | Tried, and not committed. The simulated relays took 4.1 s instead of 3.6. |

**A bug in the first version.** A late reader's turn tries memory before the archive, and that attempt began a probe which was never sent. The replay's short datagrams then passed for it, so a path that drops jumbo frames
would have lost a window again and again. Reading the code found it. A probe now counts only once it has gone, and `FeedPathTest` holds that.

## Result

Four relays with eight groups of readers, all frozen for 2 s at 2M messages a second, with the default `terms` and the nodes on tmpfs. The host had 32 threads of an idle EPYC without AVX-512. Each relay's position was sampled every 50 ms.

    kestrel bench --dir /dev/shm/D --rate 2000000 --warmup 5s --seconds 7 --publish-via shm --sockets 1 --gateways 8 --set spin=0us \
        --relays 4 --relay-threads 1 --subscribers 8 --blocks --subscriber-groups 8 --subscriber-sources leaves --fault 1s:pause-relays:2s

| build, three alternating runs | relays read at | level after | readers that fell behind |
|---|---|---|--:|
| before | 0.4 to 0.5 times the stream's rate | never; over 1.1 GB behind at the end | 8 |
| after | 2.2 to 2.7; 1.7 to 3.3; 2.5 to 3.2 times | 1.6; 2.8; 1.3 s, for the last | 0 |

**Three times is reached only by a relay that has a thread to itself.** Two on a thread of that host get 1.7 to 2.5, and the eight groups take a share until their relay is back.
A node with `lanes = 1` still has one sending thread, and in a full-size run four relays on one such node fell behind for good.

## After the leader's loss

In four of five runs at full size, with one to three lanes, two or three of four relays got only 80 to 90% of the peak once the leader had been killed (slow-890). Cores were idle. It [has since been traced and mended](dealing-relays.md), and the guess below was right.

Only one follower is left then, and no relay moves to the new leader. Our guess is that three share one of its threads. A node deals a session when it challenges it, counts every other reader's challenges too, and never deals it again.
The things to try are to deal by the relays that each thread is sending to, and to have a relay that does not gain shake hands again.
