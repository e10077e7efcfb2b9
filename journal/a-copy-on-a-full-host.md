# A copy on a full host

**The problem.** slow-14: in the audit's rolling restarts at 2M messages a second, a node that returned copied at 25 to 330 MB/s, against a stream of 278.
[The next node then stopped](slow-new-files.md#the-audit-on-these-changes) while that one was 2 GB behind, and nothing was committed until the copy had ended.
The suspects were the disk's scheduler, a window, one thread, cold code, new files and the start.

## The roofline

A follower was killed for 3 s under `kestrel bench --rate 2000000 --sockets 16`, on tmpfs and 14 cores of a Zen 5. It copied 2.3 GB at 660 MB/s. These are each thread's processor time from `schedstat`, in ns for a byte, in one run.

| where | stage | ns |
|---|---|--:|
| source | read and verify, in up to eight threads | 0.6 |
| source | encrypt and send, in **one** feed | 0.8 |
| copier | receive, decrypt, verify and apply, in **the consensus thread** | 1.0; [0.64 once compiled](a-second-receiver.md) |
| copier | write | 0.3 |
| copier | make files | 0.9 |
| copier | seal, keyed hashes, and the index for retries | 1.0, 0.25, 0.3 |
| copier | the compilers | 1.5 cores, whatever the rate |

So the two single threads allow 1.0 to 1.25 GB/s, which is about four times the peak, and `replay_per_second` allows 1.34. But a byte costs 5 ns in all, so such a copy needs **six or seven spare cores.** The audit's host has none.

## The trace

A throw-away script ran the audit's clients, relays and services at the full rate on 32 quiet cores, with three lanes and no spinning. It judged nothing, and restarted nodes.
A throw-away build noted what the source's feed waited for, and `schedstat` was sampled. Its polling of each node's metrics also cost the cold node something. Times are from the command that started the node.

| stage | what held it |
|---|---|
| 0 to 2 or 3 s: it opens its log | The JVM's start. |
| until 4 to 8 s: it finds the leader, and begins to copy | Forty threads run cold code for the first time, and each gets a tenth of a core or less. The compilers ran on 1.6 cores and waited for over two more. |
| the next 4 s: 5 to 250 MB/s, while the gap grows to 3 GB | At first cold code. Then the source, a follower whose feeds also serve the relays and subscribers. They took 1.4 cores, and waited for 1.1. |
| then 450 to 700 MB/s, in a step | The step came when the source's trial of 4 s ended, so the copy had probably moved to the leader. The compilers may only have finished. The consensus thread now ran for 55% of the time, and waited for a core for 35%. |
| or else 300 to 400 MB/s to the end | That gains an eighth, which passed the trial. One such copy took 18 s. |

**The disk's scheduler was a wrong guess.** In the median second the feed waited 0 ms for strides, in all twelve runs. Nothing was repaired, and datagrams were of full size. The feed was sending for about two thirds of the time, and waited for the copier's window for the rest.

All four nodes are in one session, and each client has its own, so Linux gives [the nodes what the clients leave](peak-audit.md#a-trace). Even so, 5.5 to 7 cores were idle on average while about 15 of the nodes' threads waited. We did not find out why.

## Designs

Three settings of the JVM took turns within each of five runs, on the same follower. A sixth run took less than the peak for half a minute, on all three, and is left out. The runs differed in the last table's changes.

| the returning node's compilers | began to copy after, s | its first second, MB | level after about, s |
|---|--:|--:|--:|
| up to twelve, as before | 3.9 to 5.2 | 5 to 44 | 13, 14, 14, 16, 19 |
| **three** | 2.6 to 3.9 | 64 to 118 | 10, 12, 12, 13, 16 |
| three, and not [compiling early](a-compiled-leader.md) | 2.4 to 3.5 | 132 to 319 | 9, 10, 10, 10, 12 |

The last row is the fastest, and was not taken: those flags cannot be set later, and without them the node would be a slower leader for the rest of its life. A node with no log keeps its twelve compilers, as the launcher does not tell a wiped one from a founder.

**A stricter trial of the source showed no gain.** It lasted 2 s, and asked for 1.5 times the stream's rate, not 4 s and 1.14 times. In the simulator a copy then left a slow follower in time, where it had not.
Two more comparisons took turns on the full load, each with three runs of two restarts. Pairs of figures are one run's.

| | began to copy after, s | level after, s |
|---|--:|--:|
| the build before | 4.9 to 7.4 | over 25 twice; over 25 twice; 20, 17 |
| three compilers, and the stricter trial | 3.5 to 4.3 | 25, 19; 21, 15; 20, 17 |
| | | |
| **three compilers, as built** | 3.3 to 5.4 | over 25 twice; over 25, 20; 13, 17 |
| those, and turns of 248 KB for a peer | 2.8 to 4.0 | 20, over 25; 19, 14; 17, 13 |

Each row's slow runs are those from which the host withheld the most, up to 120 core-seconds. That outweighs every design, so only the earlier start is shown, and neither of the other two was taken.
In the first run on each new machine the cluster itself took only about 200 MB/s for a while, with a core or two more in the kernel. [Fresh pages](slow-new-files.md) are the likely cause.

**So the aim is missed.** On this host a copy gets 1.1 to 2.3 times the stream's rate, not several times. By the roofline it lacks cores, and no priority made them.

These too gained too little to show, in one or two runs each:

| design | why it should have helped | once past the trial, MB/s |
|---|---|--:|
| none of these | | 300 to 630 |
| Turns of 248 KB for a peer, not 62 | It gets more of each round of its feed. | 490 to 650 |
| Those, and time slices although nothing spins | A thread that wakes takes the core from a hashing one. | 420 to 680 |
| Those, and nice 5 for hashing and uploading | The copy's threads get more of the nodes' share. | 420 to 760, and the seals needed their second thread |
| Long turns, and a congestion window of 7 MiB, not 4 | Either end can run on while the other has no core. | 390 to 700; the socket overflowed, and the follower's own window took over |
| Nice 10 for hashing and uploading, alone | | 330 to 700 |
| Nice -10 for the consensus thread, as root | An upper bound for any priority. It then waited for 15% of the time, not 45%. | 380 to 710 |
| Nice 10, the compilers at nice 5, and the disk's window always open | | Worse: one copy stayed under 70 MB/s for 9 s. |

That upper bound deserves another try. With the same clients at 600,000 a second on 14 cores, a node was level after 8 s with it and 24 s without, in one run each. But a node may not raise its own priority, and lowering only the hashing's did not do the same.

**Not built.** A copy from both peers at once, or through the [second receiver](a-second-receiver.md), would lift the two single threads, but needs cores that this host lacks. It is the likely cure for slow-891.
A class archive would shorten the first two stages, and [gained 0.25 s](warm-followers.md#the-ahead-of-time-cache) on an idle host.

## A stop that waits

No copy makes up 2 GB at once, and whoever restarts nodes in turn may not wait for it. So a node that gets SIGTERM now asks the voters how far their logs go. If they are a majority only with one that is over half a segment behind, it stays for up to 15 s.
A process may now take 29 s to end, not 20.

Two nodes were restarted in turn under that load, the second as soon as the first had what was committed at its start. Without the wait nothing was committed for 5 s, in one run. With it, no second of five runs had under 120 MB.
The stops took 10 to 17 s, so two of them ran out of patience. That was with twelve compilers.
Those runs judged nothing, and changed no key. The wait makes `peak-changing-keys` longer, and so its record larger.

The first form went by the peers' roles, and its test failed on a crowded host: a node stopped at once. An election hides who is catching up, and a starved peer answers late. It now compares positions, and gives a peer 1 s to answer. So a stop takes that second longer while a voter is down.

## What this does not mend

`peak-defaults` ran once on the build before, with some other work on the host. It took 21 to 160 MB/s in its first 16 s, and had waits of over 5 s **from second 4, six seconds before its first fault.** No catch-up is involved in that.
Its killed node then began to copy 10 s after its start, on a fifth of a core, and the next kill left 2.1 s without a commit. A kill gives no chance to wait.

## The aims

| aim | figure | where it waits |
|---|---|---|
| A node that was down for 2 s is ready in 2 s. | Missed. After 3 s down it took about 6 s from its start on 14 quiet cores, before these changes. Under the audit's load it takes 13 s to over 25. | See the trace. The JVM's start alone takes about 2 s. |
| A returning node makes publishers wait 25 ms, and 50 at worst. | 52 ms at worst, with a gap of 16 ms, in that one run on 14 cores and tmpfs. Not timed on disk. | Not traced. |
| A follower catches up at the ceiling (slow-891); a frozen or cut-off leader costs 25 ms. | Not worked on. | |
