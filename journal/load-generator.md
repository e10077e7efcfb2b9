# A load generator that does not flatter, and does not get in the way

**The problem.** `kestrel bench` shares a host with the nodes. If it is slow, it measures itself; if it waits for
the cluster, it hides the cluster's worst moments.

**Backlog.** A queue of due times grows without bound under overload, and one shared stream of arrivals lets a
gateway that is pushed back hold up the others. So each gateway has its own cursor, which moves only when the
client library takes a message. A schedule is copied once into a mapped file whose rows are linked by gateway, for
the same reason. Messages never time out, and what was never sent counts with the time it had waited.

**Is the generator the limit?** `offer_us` is the time from due until the library took the message. These are single
2 s runs on tmpfs, on 32 cores that other work kept at a load of 20 to 30, so their tails say little:

| offered | loader threads | `offer_us` p50 / p99 | `ack_us` p50 / p99 |
|---|---|---|---|
| 100k, 400 sockets | 8 | 0.6 / 6,693 | 5,476 / 22,561 |
| 2M, 400 sockets | 10 | 1.5 / 324 | 95 / 3,252 |
| 2M, 2 sockets | 2 | 1.2 / 17 | 53 / 129 |
| 4M, 400 sockets | 10 | 20 / 9,527 | 301 / 178,258 |

**A wrong guess: 2,000 subscribers at 100k msg/s fit on 12 threads.** They fell seconds behind. A flight recording
blamed the payload hash, and checking bounds once took that from 23 ns to 10–13, which was not enough. A profiler
without safepoint bias showed a flat cost, about a quarter of it the CRC of small batches and a third the bench's own
checks. Readers may now take two thirds of the cores, and loaders make room. On the busy host they got under 19 cores
in all and still lagged (delivery p99 2.4 and 2.6 s), though every subscriber finished with the right hash. An idle
host holds that case, with little to spare: see `wide` in [spinning-on-a-full-host.md](spinning-on-a-full-host.md).

**Checks.** Publishers and subscribers each sum a fingerprint of (number, position, bytes) for every client. One sum
for the whole stream would be cheaper, but a single message of unknown outcome would void it. Subscribers also
compare running hashes with each other. The due time travels in the payload, masked, so it stays incompressible.

**Faults.** Signals kill and pause. A partition needs a cut both ways without privileges, so the setting
`isolation_switch` names a mapped file that holds the pid to cut off; without the setting, none of that code runs.
The same file can name a process whose disk is slow: each of its syncs is carried out, and then returns 50 ms late.

## The generator is the limit at 11M msg/s from 8 sockets

`generator_late_us` on 32 cores that ran nothing else, with 400 sockets on ten threads, was 10 / 224 µs (p50 / p99) at 2M msg/s, and 86 / 755 at 4.5M, which held.
That lateness is mostly the wait for other gateways' system calls on the same thread, and it counts in the latency.

One thread with one socket and 50 gateways, an eighth of 11M msg/s, was saturated at 1.3M to 1.5M on a busy host. That is about 700 ns a message, spread thinly: 18% in the kernel,
15% in the heap of due times, and no more than 5% anywhere else. A tournament tree, `DueTimes`, now takes the heap's place. On one core, choosing a gateway and
drawing its next arrival fell from 71 to 40 ns with 50 gateways, and from 101 to 57 with 400. One pair of whole runs on a busy host came out the other way, by about 13%.
A run at 11M therefore needs ten sockets or more, and even then the busiest gateway's 1.7M is beyond what one thread has shown.

## 12M a second from 8 sockets can be offered

A run that the cluster could not hold had shown the loaders at 800 ns a message. That figure was wrong for this question: a loader spins, so its time says little until it is saturated, and once it is behind its batches grow and each message gets cheaper.
These runs offered one thread more than it could take, with every answer checked, on an idle AMD EPYC of family 25.

| | messages a second | ns each |
|---|--:|--:|
| one socket, 50 gateways, 120 bytes | 2.14M | 470 |
| one socket, one gateway, 120 bytes | 2.87M | 350 |
| 12M offered from 8 sockets and 400 gateways, 16 bytes, so that the cluster held it | 12.0M; the generator was late by 10 µs at the median, and 80 at the p99 | |

At 12M each of eight threads needs 1.5M, and the busiest gateway alone 1.83M. So there is room of over 40%.
A profile of a saturated thread had 38% in the bench's own code, 16% in the kernel, 10% in the cipher, 7% in the clock that the library reads for each offer's deadline, and the rest in the library.
The tree of due times now carries each winner's slot, where it had walked down again to find it. That walk was 4% of the profile. The change was not timed by itself.

**Rejected:** offering all of one gateway's due messages in a run. That would spare the tree, but would hand the leader runs of one client, which are cheaper for it than the traffic that was asked for.
