# Lanes and replicators share threads at light load

**Problem.** A leader took about 9 cores at 100k msg/s. Each of six lanes saw a message every 60 µs, so all six spun, and so did both replicators.
Sleeping is no answer, because a wake-up costs about 28 µs here, and a message would pay for three.

**Options.**
- *Fewer lanes.* Three did not hold the peak: 1.76M msg/s, in one run.
- *Move sessions between lanes.* A lane is a port and owns its sessions' state, so this needs a new handshake or a new protocol. Not built.
- *Move whole workers between threads.* Built, as `ThreadSharing`. Nothing on the wire changes, and the simulator, which runs all workers on one thread, needs no change.

**How it works.** A spinning thread whose load and an earlier thread's add up to less than 0.75 of a core hands its workers to that thread, and parks.
The host gives them all back when its load passes 0.9, when it has worked for 300 µs without a short round, and before it sleeps.
So no thread ever has to sleep on another's sockets. The cost is that the first 300 µs of a burst are served by fewer threads.

**The first version** counted a cycle's whole duration. On a host that kept taking the cores away (113 s in 88), every stall looked like a burst and parted the workers.
One run each at 100k msg/s; p50 / p99 in µs, and the leader's cores:

| | own threads | shared |
|---|--:|--:|
| tmpfs | 1,077 / 8,368; 9.8 | 760 / 8,872; 8.2 |
| disk | 5,341 / 22,692; 9.0 | 3,557 / 10,674; 7.8 |
| shared memory, at 2M msg/s | 244 / 1,000; 10.9 | 230 / 956; 10.7, with fewer yields too |

A cycle now counts for at most 100 µs, and threads merge again within a few milliseconds.
On tmpfs, beside other work that took 15 to 24 of the 32 cores:

| | own threads | shared |
|---|--:|--:|
| 100k msg/s | 906 / 7,721; 7.8 | 1,423 / 8,749; 5.6 |
| again | 1,337 / 9,962; 7.3 | 1,036 / 7,377; 5.6 |
| `bench/schedule races` | 2,359 / 15,663; 8.1 | 1,105 / 6,664; 6.1 |

**Choice.** Kept. It saves about two cores, and the median was lower in five pairs of six. The aim of four cores is missed: the core, the disk writer and one replicating thread
take three, and by the profile the lanes' work is about 0.8 of a core, which needs two threads. **No pair at 100k msg/s ran on a quiet host,** where queueing on a shared thread could add
some 10 µs a stage, and more to the answers that one sync releases together. To compare there, make `mayShareThread` return false in `Lane` and `Replicator`.
