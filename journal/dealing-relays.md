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

## At full size

**The question for a borrowed machine.** Do 5,000 subscribers of ten topics, and 1,500 or 2,000 of the whole stream, now get through a minute with the three faults?
The quiet machines on which we compared the builds lack AVX-512, so they carry only 700 of the whole stream, and our own was busy. One machine of 32 cores answers it.
