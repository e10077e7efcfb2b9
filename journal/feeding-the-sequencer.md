# Who appends, and who answers

**Problem.** Six lanes receive, and the log has one end. Every message crosses to the core's thread and every answer crosses
back, and a fifth of that thread's time goes in waiting for cache lines that a lane wrote.

**Options**, all in 6236a6b, chosen by `KESTREL_TRIAL`:

1. *Lanes hand requests to one sequencer, and send their own answers.*
2. `lanes-append`: *each lane takes a lock and appends for itself.* Nothing is handed over, but the log's end and the client
   table move from core to core.
3. `one-acker`: *one thread sends every lane's answers,* so that a burst of them never holds up a lane's intake for long.

2M msg/s on disk, 32 cores, alternating; p50 / p99 in µs:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| AMD EPYC: one sequencer | 1,302 / 3,926 | 1,248 / 3,024 | 1,203 / 2,408 |
| lanes append | 1,264 / 2,508 | 1,191 / 2,570 | 1,036 / 2,007 |
| one thread answers | 2,443 / 5,140 | 2,742 / 5,861 | 2,629 / 4,972 |
| Intel Xeon, not quite idle: one sequencer | 959 / 3,617 | 1,009 / 2,386 | 920 / 1,840 |
| lanes append | 835 / 2,085 | 1,028 / 3,238 | 912 / 3,707 |

At 4.5M msg/s on tmpfs (Xeon) both held the rate: 270 / 1,042 and 192 / 1,253 with one sequencer, 296 / 1,480 and 266 / 1,024
with lanes that append. At 100k on tmpfs (EPYC) p50 was 45 to 52 and 47 to 51.

**Surprise.** We expected the lock to collapse, and it did not. It even led on the EPYC, though there the sequencer always ran
first, when the disk was slowest: less one and a half syncs, p50 was 596, 508 and 474 against 592, 544 and 388.

**Choice.** The first. One thread for answers doubles the latency, as it takes over a millisecond to go round 400 sockets.
Lanes that append are level overall, free no core, and were not safe across a change of leader; making them so would put
every rule about the log's end under a lock, where the single-threaded simulator could no longer see it.
