# Spinning on a full host

**Problem.** Three cases of `bench/fan-out` did badly on default settings. On a Xeon with 32 threads, `wide` (2,000
subscribers on shared memory at 100k msg/s) delivered 1.3 s late, `deep` (100 at 2M msg/s) 5 s late with 13 subscribers
lapped, and `storm-relays` 3 to 4.6 s late. Its repairs took 51 and 78 ms there, and 401 and 486 ms on an EPYC.

**The profile.** In `deep` a third of the readers' samples were in the idle loop, while some readers fell behind: `top`
had them at 49 to 99% of a core. Over 35 threads were runnable. A reader that shared a core with a spinning thread got half
of it, and the kernel had no idle core to move it to. In `wide` all 21 readers were busy, 38% of the time in checking
batches of one or two messages.

**Steps**, on the Xeon, which other work shared between runs. Each figure is a delivery p99 of one run. Those in brackets
are with the JVM held to AVX2, which makes tags as dear as on the EPYC.

| step | `wide` | `deep` | `storm-relays`, and its slowest repair |
|---|--:|--:|--:|
| no spinning while more threads are runnable than there are cores | 15 ms (775) | 48 ms (924, 12% short of its rate) | 78 ms, 18 (1.4 s, 90) |
| and then no sleep under 200 µs | 1.2 s (449 ms) | 67 ms (64) | |
| one checksum for all the batches of a copy; the tag's loops unrolled | 531 ms | | (1.2 s, 84) |
| **"full" is seven eighths of the cores** | 510 ms (277) | 27 ms (50) | 114 ms, 24 (217 and 617 ms, 31 and 68) |

[The runs of fan-out](capacity-history.md#fan-out-over-shared-memory) have the last step on an EPYC that ran nothing else.

**How a thread knows.** `RunQueue` reads the count of runnable threads from `/proc/loadavg` every 2 ms, in whichever thread
is idle. Five high counts in a row stop the process's spinning for half a second. Timing one's own yields would not do, as
a thread with a core to itself sees nothing while two busy ones share another. At 2M msg/s with four subscribers the count
was 24 at the median and 28 at the 99th percentile; in `wide` it was about 31, hence seven eighths. The count is the whole
host's, so a node with cores of its own on a host that is otherwise overloaded stops spinning needlessly.

**Wrong guess: that sleeping is free.** Without spinning, eight load threads still took 7.7 cores, 39% of it in sleeps of a
few microseconds. The floor of 200 µs took the bench from 20.7 and 22.8 cores to 19.1 and 19.4.

**One checksum for many batches.** CRC32C took 16 ns for 172 bytes and 68 ns for 4,000. It is linear, so a reader replaces each
batch's checksum in its own copy by the word that restarts the sum only if all before was sound, and makes one call.
Checking fell from 38% of a reader's time to 10%. Unrolling took a full datagram's tag from 291 to 252 ns.

**Tried and dropped.**
- *Two feed threads for each relay.* The slowest repair rose to 93 ms (156 and 164, beside other load). The machine has no
  cores for them, and we think that the backlog moved into the readers' sockets, where a repair waits behind it.
- *A copy of 4 KiB instead of 16,* to spare the cache. With `wide` overloaded at 170k msg/s, the median delivery was 307 ms
  late against 283. No bounds checks at all gave 213 ms, and the compiler's usual flags 156: neither is a tenth of
  the readers' speed.
- *Sleeping 100 µs on a full host even when woken,* for larger batches. The delivery p99 of `wide` was 103, 483, 353, 467 ms against
  271, 259, partly beside other load; acknowledgments took twice as long, and a storm's repair 136 ms.

**The main job** did not change beyond its noise. Alternating on the EPYC, p50 and p99 in µs:

| | before | after |
|---|---|---|
| 2M msg/s on disk | 1,501/5,861; 1,262/3,009; 926/1,831 | 1,479/4,403; 1,016/1,889; 966/2,112 |
| 100k msg/s on tmpfs | 57/145; 48/120; 50/124 | 59/157; 48/110; 42/102 |
| 2M, on an overbooked host | 11 ms/1.1 s; 10 ms/3.1 s; 2,466/11,051 | 1,338/6,550; 58 ms/5.5 s; 1,700/5,853 |
| 100k, the same | 65/6,627; 2,607/22,053; 67/281 | 74/4,788; 2,345/23,757; 63/164 |

**What is left.** `wide` still has a p99 of tens to hundreds of milliseconds. Its readers have a tenth to a half in hand, and
half of their time goes to the bench's hash and audit, which were left alone. On the Xeon `prompt` is erratic with or
without these changes: one run before had a delivery p99 of 289 ms, and three after the first steps 1.1 s, 393 ms and 7 ms.

## A full host is no reason to sleep

**Problem.** The rule above, in `RunQueue`, counted the spinning threads themselves, and threads on cores that the process may not use.
The standard benchmark has about 28 busy threads on 32 cores, so it tripped the rule by itself, and every hop then paid for a wake-up.

**Options**, at 2M msg/s on tmpfs, on 32 cores that ran nothing else; p50 / p99 in µs. The host took time from the first column's runs.

| rule | run 1 | run 2 | beside six busy loops |
|---|--:|--:|--:|
| sleep when over 28 threads are runnable | 1,062 / 2,951 | 1,271 / 4,825 | 1,367 / 7,111 |
| sleep when over 32 are, for 10 ms, in naps of 20 µs | | | 1,705 / 32,899 |
| never spin | 1,633 / 9,462 | | |
| always spin | 814 / 12,403 | 401 / 1,276 | 595 / 2,783 |

**Choice.** Spin unless that does the harm for which the rule was made. `StarvationDetector` stops a process's spinning only while one of its
threads has had no idle moment for 200 ms, and has waited for a core for a quarter of the last 100. The kernel counts that wait for each thread, so
load on other cores does not enter into it.
