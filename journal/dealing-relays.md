# Relays through a fail-over and a restart

**Problem.** With 5,000 subscribers behind four relays at the peak, subscribers that no fault had touched fell behind after the leader's death (slow-890), and the readers of a restarted relay once never caught up (slow-892). Neither had been traced.

**The trace.** Twice a second, each feed printed its processor time, the share of the time in which it had something to send, and each reader's rate, lag and window. Each sweeper printed its sweeps and riders.

## slow-890: three copies on one thread

The guess was right. In one run of three on the old build, the only follower had two relays and a relay's sweep on one thread for the rest of the run. That thread was always sending, had a core for 60% of the time, and gave each 207 to 229 MB/s of 290.
"Cores were idle" had misled us: they were the subscribers' cores, and the nodes' were full.

A node dealt a relay as it dealt 32 subscribers, from one counter, and passed over any feed that was sending 200 MB/s. That went wrong in two ways.

- At the peak one relay makes a feed busy. So all who came within the 100 ms until the next count went to the one feed that had none.
- Every subscriber's handshake moved the counter, so two relays that came one after the other could land beside any others.

| option | verdict |
|---|---|
| The feed with the fewest sessions of relays and peers, idle ones included | Chosen. After a fail-over all of them flow, so it is dealt for the worst case, and need never be dealt again. |
| The feed that sends least | It knows nothing of those who have just been dealt, or of a stream that is quiet when the relays start. |
| A relay that does not gain shakes hands again | It needs a new flag, and a way to end the old session. It acts only once the relay is late. |
| Two to a thread before the next is used, as before | It saves spinning cores, but two copies leave a thread that waits for its core no room to catch up. |
| Four feeds whatever `lanes` is | Not tried. It opens ports on which a small node did not listen before. |

`RelaysAfterFailOverTest` fails on the old rule once 32 subscribers have passed by. It cannot show the first way, as no simulated feed sends 200 MB/s, so `FeedGroupTest` has that.

## Two more bugs, which that fix uncovered

**A test had passed by luck.** `FrozenRelaysTest` holds that no relay leaves its follower while it catches up, and the new rule failed it. A trace showed that on the old build all four left too, and came back a second later for the same reason.
The [hedged request](leaving-a-dead-source.md) took a feed that was 3 ms late for dead. A replay that moves loses what has been read ahead, and has a second disk read.
So a reader that has needed the archive does not hedge until it is level. If its node does die, it now waits 100 ms in place of 6.
Our first version spared only bytes from the archive, and the relays then moved as they reached memory.

**A relay waited for ever behind subscribers.** That change failed the class's other test: the relay got 90 kB/s of a stream of 1,000. Twelve subscribers, too many for the thread, had been late for over 5 s, so their sweep went first and the relay's got an eighth of its pace.
Before, the timing had happened to spare it. A sweep that carries a relay now yields only to another such.

## slow-892: the disk, and the thread

We traced 1,250 subscribers in four groups behind two relays, with the three nodes on one disk. A relay's readers first flee to another relay, where each group takes a copy of its own over UDP, and they lost about half a second in each second.

| the relay is away for | what happened |
|---|---|
| 2 s, in one run | They stayed within the nodes' memory, rode the new relay's sweep, and were level 4.4 s after the kill. |
| 9 s or more, in two runs, with other work on the host and the disk | They left memory. The nodes' feeds were then nearly idle, and a replay got 2 to 70 MB/s, as did the relay's sweep. Their place expired. |

So the sweeps were not at fault. A node narrows its reads while its writes are half as slow again as usual, and on a shared disk they nearly always are.
In the simulator, with three nodes on one disk, a lone reader got 0.4 times the stream from a disk of 6 times the stream, about 1 from one of 9, and 3 from one of 14. We had expected 6 to do, and our first test said so.
**This is not mended.** More reads would make publishers wait, as in [slow-3](bugs/slow-3-a-catch-up-on-a-saturated-disk.md). `LateReadersOnASharedDiskTest` holds both ends.

**A second cause needs no disk.** In one of three runs on tmpfs, the relay's sweep shared a node's thread with a live relay. The thread had a core half of the time, so the sweep got 260 to 320 MB/s, and its riders stayed 1 GB behind until the stream ended.
Two feeds cannot give five copies room to catch up. We did not try more lanes.

**Wrong guess:** that readers of different speeds lap each other from sweep to sweep. A simulation did show them hopping between their relay and the nodes, but its readers slept for 200 ms between polls, and no real trace showed it.

## A change of source threw the compiled code away

In the first of those traces two fled groups read at 100 to 220 MB/s, while a lone subscriber beside them had 290 to 410, and the feed had time to spare. Shared memory's bytes reach a handler in an array, and UDP's came in native memory.
The JVM's log of traps showed the walk of the frames and the benchmark's handler being thrown away as the relay died. UDP's bytes now go through the same array, in runs of up to 16 KiB, and those traps are gone.
**We have not shown that this gains time.** A trap in the check for staleness remains, and in the runs below the relay's readers were level no sooner. The change was not timed by itself.

## Old against new

Three alternating runs of each build, both with the trace, on 32 threads of an EPYC without AVX-512. All four changes are in the new one. The runs lasted 44 and 40 s, with the usual three faults. No hash was wrong.

| | old | new |
|---|---|---|
| 5,000: undisturbed subscribers that fell behind | 2,513; 1,565; 0 | 0; 0; 0 |
| the restarted relay's readers were level after, in s | expired; 36; 20 | 21; 32; 12 |
| seconds of a core that the host withheld | 48; 24; 3 | 8; 53; 1 |
| 700 of blocks in 20 groups: undisturbed that fell behind | 0; 0; 0 | 0; 0; 0 |
| runs in which a thread had three relays | 2 | 0 |
| the restarted relay's readers were level after, in s | 14; 6; 8 | 13; 6; 17 |

The old build's first run was already behind in its warm-up, so only its second is slow-890. Times of over 30 s include the end of the stream.

**What else a relay's death costs on one host.** Its five groups and three lone readers each fetch a copy from the other relays, on the cores that the nodes use. In all six runs of blocks the cluster then dipped to 1.5M to 1.7M a second, and made that up at up to 2.5M.
A group that is over 80% busy cannot follow such a burst.

## At full size

**The question for a borrowed machine.** Do 5,000 subscribers of ten topics, and 1,500 or 2,000 of the whole stream, now get through a minute with the three faults?
The quiet machines on which we compared the builds lack AVX-512, so they carry only 700 of the whole stream, and our own was busy. One machine of 32 cores answers it.

It was an EPYC of family 25 with AVX-512. We ran each case three times in turn, on the new build without the trace, and gave it back after 18 minutes. [Capacity](../docs/internals/capacity.md#at-the-peak) has the table. No hash was wrong.

| case | undisturbed that fell behind | the earlier build, on another such machine | seconds of a core withheld |
|---|---|---|---|
| 1,500 of blocks | 0; 0; 0 | 0; 379; 832 | 150; 76; 81 |
| 5,000 | 0; 0; 0 by the count, but see below | 0; 0; 312 | 49; 170; 81 |
| 2,000 of blocks | 167; 0; 83 | 505 to 1,010, with two relays and one lane | 417; 533; 52 |

**The count flatters.** The benchmark calls a subscriber disturbed if any fault of the run strikes its process, however much later. In two runs of the 5,000, the report for each second shows 313 behind from the warm-up on, in such a process. One of those groups never came back (slow-893).
The old build had one such run in the comparison above, on a host that was short of cores, and the new one none. We suspected a core that the host withholds, the core's other thread and the compiler. [A later trace](the-crowd-at-full-size.md#the-one-slow-group) found false sharing, and the count has been mended.

**Why 2,000 fail.** The cluster was short of the peak before the first fault, since three nodes, four relays, ten witnesses and the publisher had eight cores. It sank further while a relay's readers fetched copies, and the groups have no reserve for the bursts that follow.
Those low counts therefore say little, as the stream was slower. That job still needs a second host.
