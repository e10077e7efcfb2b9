# A new leader's code must be compiled already

**Problem.** At 2M messages a second a killed leader left a gap of 16 ms, but messages waited for up to 72. [The last attempt](cheap-change-of-leader.md) suspected the compiler, tried a longer
[rehearsal](warm-followers.md), and gained nothing.

**The cause.** As the real node started, its trace file made an `ExpandableArrayBuffer`, even without `--trace`. That was the process's second kind of buffer, so the JVM discarded
every compiled method that touches a buffer, and with them all that the rehearsal had achieved.

**How we knew.** A throw-away build stamped each step in every process, and we merged that with `-Xlog:jit+compilation=debug,deoptimization=debug,class+load`. Each node discarded 142 to 176 methods
as that class was loaded. After a fail-over, single cycles of the lanes then took 5 to 30 ms while their code was compiled again. That is why a rehearsal of 8 s did not help: the longest wait was 76 ms, against 64 with 1.5 s, in one quiet run each.

**Changes.**

| commit | what it does | why |
|---|---|---|
| 5311c77d | A node loads only one kind of buffer, which `OneKindOfBufferTest` enforces. | The rehearsal's compiled code then survives the start, and no buffer access needs a type check. |
| 58857371 | The rehearsal runs a fixed number of epochs, some with stalled disks. The launcher has Kestrel's methods compiled after a tenth of the usual calls. | The leader's code must be fully optimised before it is first needed. |
| 390dfe10 | A new leader calls the gateways before it builds its other parts, and a vote leaves as soon as it is saved. | Waking idle replicators took a quarter of the time from winning to the first heartbeat. |

**Result.** With these and the other work of the time, the longest wait after a kill fell from 82 ms to 17, after a freeze from 71 to 38, and at a `step-down` from 119 to 23.
These are medians of [three alternating runs](measuring-headroom.md). **No gain of any one change by itself was recorded.**

**Compiled code also ages.** The JVM unloads code that has not run for a number of major collections, and that number falls to two when they are rare. Two nodes rehearsed and then idled without a leader,
and `jcmd PID GC.run` forced a collection every 200 to 300 s. The cells count Kestrel's optimised methods in `jcmd PID Compiler.codelist`, and of those the sequencer's. The launcher now sets that flag. We did not time a fail-over after such a wait.

| after | default | `-XX:NmethodSweepActivity=0` |
|---|--:|--:|
| 25 s | 840, 21 | 838, 15 |
| 5 minutes | 304, 0 | 878, 15 |
| 19 minutes | 147, 0 | 887, 15 |

**Cost.** A founder now rehearses for 3 to 5 s instead of 1.5. Hosts with fewer than 16 cores get neither the rehearsal nor the flags.

**Left.** Subscribers sometimes still wait 80 to 105 ms after a change of leader, which is close to the 100 ms after which they give up a silent source; that is a guess, [since traced](leaving-a-dead-source.md).
Twice a new leader's first cycle of sequencing took 13 ms, and we did not find out why. The flags' effect on the steady peak was not measured alone.
A node's restart, a copy after a wipe, and five nodes were not worked on.
