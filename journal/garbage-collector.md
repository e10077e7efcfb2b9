# Which garbage collector a node runs

Nodes ran the serial collector, because messages allocate nothing and it adds almost nothing to compiled code. But its pause
grows with the young objects that are alive, and those are sessions. With 4,000 of them a pause outlasted the election timeout, in
[a storm of reconnects](reconnect-storms.md), and nearly did in the first routine collection after they had connected.

## Pauses

Three nodes on one busy 32-core virtual machine; 4,000 gateways crash and reconnect three times. Every row has the smaller sessions and cheaper handshakes.

| design | pauses, on all nodes | median | longest | elections |
|---|--:|--:|--:|--:|
| serial, so only less live heap and less garbage | 3 | 109 ms | 111 ms | 3, with logging still on the consensus thread |
| parallel, 8 threads, tenuring at once | 6 | 37 ms | 58 ms | 2 |
| Shenandoah | 36 | 0.11 ms | 1.1 ms | 0 |
| ZGC | 36 | 0.03 ms | 0.85 ms | 0 |

On a second machine, with four storms and all other fixes, the serial collector paused for up to 92 ms, and cost 6 elections; the longest waits
were 360 to 804 ms. With ZGC there was no election, and they were 367 to 411 ms.

The first guess was that less garbage would do. It only makes pauses rarer: what is copied is the sessions.

Pooled sessions were not built. They would need a reset method in a dozen classes, where a forgotten field leaks one client's state to the next. The JDK's AES
still allocates a key schedule for each key, and subscribers and client records would each need a pool too.

## What ZGC costs

It checks every reference that is loaded from the heap. To measure that, three nodes and six connections ran on one thread, as in the node's rehearsal. One such process for each
collector was pinned to the same core at the same time, as runs on separate cores differed by 40% either way.

| collector | processor time for a message, against serial |
|---|---|
| ZGC | -1%, +1%, +4%, +7%, +7% and +14%, in six pairs |
| Shenandoah | +19% and +24% |

So ZGC costs about 5%. Three alternating benches at 2M messages a second on tmpfs could not tell the two apart, but the host was so disturbed that they show little: the p99 was 13 to 653 ms
with serial, and 13 to 343 ms with ZGC. [A later comparison](closing-on-the-floor.md#the-collector-is-not-the-cause) found no clear difference either.

- A pause begins only when every running thread has stopped. With that wait, the median was 0.3 ms, but one in ten took 4 to 7 ms, and the worst 27 and 52 ms, when other work or a profiler had the cores.
  Any collector has that wait, but ZGC has three pauses for each collection. Proactive collections are off for this reason.
- ZGC commits its initial heap at the start, which took 0.3 s for 400 MiB. A node that returns starts with 96 MiB.
- The heap counts as shared memory, and no longer as anonymous memory.

Death notices do not suffer: a killed JVM with a touched heap closed its socket after 73 to 77 ms, against 110 to 161.

A venue with few, long-lived sessions can have the 5% back with `KESTREL_JAVA_OPTS="-XX:+UseSerialGC -Xms400m -Xmn224m"`, and accept the pauses.
