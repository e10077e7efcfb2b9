# A relay's threads, its turns, and one digest for all its readers

**Problem.** A relay had one sending thread, and tags took 39% of it. Four relays with 200 subscribers at 100k messages a second delivered seconds late. On nodes with 2,000 idle
sessions, half of a feed's time went into looking at them. [The manual](../docs/internals/capacity.md) has today's figures.

## The tag

| option | verdict |
|---|---|
| One key for all readers | Any reader could forge the stream for the others. |
| One fast keyed hash for all, and a short tag for each | A reader needs the hash's key, and can then make collisions. |
| **SHA-256 once, and a short tag for each** | Built. The argument needs no shared secret. |

On a noisy host, a full tag took 342 ns, a short one 112, and the hash 1,204. Each reader pays for the hash too, so a relay shares digests only from eight readers on. Nodes, repairs and short turns keep the plain tag.

Readers share a digest only if their datagrams begin at the same positions. A cache by position would lose its hits in an overload, when readers drift apart. So datagrams lie on a
fixed grid. A turn repeats up to one datagram's bytes to get onto it, because a short first datagram would split the turn into two messages for the kernel.

**Its gain by itself,** with one thread and 64 readers that want 4.4 GB/s, in two alternating runs: 1.6 and 1.8 GB/s with it, and 0.7 and 0.7 without (medians of half seconds). That includes
making the checks once for a turn instead of for each datagram. **The aim of 3 GB/s was missed.** An earlier release had sent 2 GB/s to 32 readers, on another day's machine. Why the plain path was so much
slower here is not known. These readers trailed by seconds, so every copy missed the caches.

## The threads

| option | verdict |
|---|---|
| Further ports, as a node has | They would collide with other relays, and break firewalls' rules. |
| One thread receives for all | Every status would wait for that thread's sending. |
| **`SO_REUSEPORT`** | Built. The kernel deals by a hash, so a few readers may be spread unevenly. |

A relay first binds its port alone, as a second relay would otherwise silently share it. With 200 subscribers on four relays, the delivery p99 was 2.1 to 3.7 s before all these changes. It is 144 and 157 ms with two threads
for each relay, and 99 ms with four. **The aim, three times the acknowledgments' 5 to 13 ms, was missed.** With 20 readers at peak on one relay, the p99 was 3.6 and 4.1 s, and 13 s without shared digests.
The relay then used 3.4 cores of its eight threads, and the benchmark 16. Its readers probably set that limit, as some threads had two of them. Only readers on other hosts can settle that.

## The turns

A segment tree of each reader's due position and time replaces the scan, and keeps the round robin's order. Its gain was not measured by itself.

**The first version changed more than it meant to.** `CrowdedFollowerTest` was slow on other seeds than before, and on one too many. A visit that sends nothing had three side effects. It told the link
of a waiting reader, ended a reader's time as a newcomer, and marked a congestion window as full. With those kept, the slow seeds were again the same with and without the change.

## When a host's relay dies

In the simulator, 24 subscribers that named only the dead relay took 26 times the stream from the nodes. They now ask the cluster's other relays too. That was not enough: a node lets a
reader in sooner than a relay does, so they first took their backlog from a node. Now they give the other relays 100 ms, and take nothing from the nodes.
Each still takes its own copy from another relay. Letting one subscriber fill the host's shared memory was rejected, as it could then forge the others' stream.
