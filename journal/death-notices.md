# Not waiting for a dead process

**Problem.** After `kill -9` of the leader, 32 of the gap's 41 ms were the election timeout. The leader's kernel knew at once.

## Which notice comes soonest

`bench/yardsticks/death-notice/notice.c` kills a process with 60 threads, 500 MiB of private memory and 500 MiB of shared memory, and times
each notice. These are 30 kills on 4 cores of a busy virtual machine with Linux 7.3, in ms:

| notice | median | worst | reaches another host |
|---|--:|--:|---|
| a pidfd | 203 | 305 | through a second process |
| the end of a pipe, as a sentinel process would see it | 203 | 305 | through a second process |
| ICMP port unreachable, asked for every millisecond | 203 | 305 | yes |
| a TCP reset | 203 | 305 | yes |
| a robust futex | 0.53 | 1.9 | through a second process |
| **a TCP reset, of a socket that one thread has to itself** | 0.79 | 1.7 | yes |
| the first of two such | 0.68 | 1.3 | yes |

Linux frees the memory before it closes the descriptors, at about 0.2 ms for each MiB here. So the four obvious notices come long after the timeout.
A robust futex is released as its own thread exits, but only a process on the same host can wait for it. That sentinel would be native code or a second
JVM, and whatever kills a whole cgroup would kill it too.

A descriptor table is also closed as its last thread exits. So one idle thread takes a table of its own (`close_range` with `CLOSE_RANGE_UNSHARE`), and
only that table has the listening socket. That is as quick as the futex, crosses the network by itself, and needs no other process. The last thread to exit frees the memory
first, and it might be ours, so there are two such threads. They cost two TCP ports between the nodes. Where a firewall blocks those, the timeout still works.

**A wrong first result.** At first every notice came within 2 ms, even with 4 GiB, and we nearly chose the plain TCP reset. A single-threaded victim of 500 MiB took 99 ms, which did not fit.
Our victim had started its threads 20 ms before the kill. Once it started them first and then waited, we got the table above. We suppose that the kernel still held a reference to the address space, and so freed it in the background.

**A crash.** The thread first closed every other descriptor in its table. One start in ten to thirty then died of a silent SIGSEGV. The core file showed the JVM failing to load one of the JDK's own classes, on a thread that no longer had the file open.
Now the thread keeps its copies, and the lifelines are opened before the node opens anything else.

## A notice is only a hint

A reset is not authenticated, and a firewall that restarts sends one to every follower together. So a pre-vote alone would not protect a live leader.
A follower that gets a notice asks the leader for a heartbeat, and allows it 1 ms and two round trips of silence. Any data from the leader restarts that time. Only a heartbeat that echoes
the question ends the suspicion, as other datagrams may have left just before the death. This check costs about 1.2 ms of every real fail-over. A false notice can still unseat a leader that stalls for that long at that very moment.

The lifeline never accepts a connection, so a stranger cannot cause a reset by crowding it. Filling its backlog only takes the hint away from peers that start later.

**Ranking.** Followers stand in turn, an eighth of the limit apart. That is now 0.15 ms, less than the notices differ by, so trials cross. Of two that cross, the one with the shorter log, or else the later turn, is called off.
A candidate that gets a trial from a shorter log asks that rival again at once, as the rival had probably refused only because its own notice was late.

The Spin model has no timeouts and no pre-vote, and lets any node stand at any time. So it already covers all of this.
