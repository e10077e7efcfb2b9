# The simulator

**Problem.** The recovery rule had been argued but never run, and its hard cases need several faults within a few
milliseconds. Real processes meet such a case rarely, and never twice.

**Choice.** The real node, relay and client run in one thread (`sim/world`). A seed picks the installation (3 or 5
nodes, segments of 16 to 64 KiB, retention, MTU, lanes), the load, and a subset of the kinds of fault; some faults wait
for a vote, an election or a truncation. After 1 to 2.5 virtual seconds the faults stop, and each step of recovery gets
5 s. A seed costs about 65 to 110 ms of one thread: 8,000 took 31 to 44 s on 16 threads of a busy machine, and 40,000
took 272 s.

## How it judges

The checker (`sim/check`) has its own parser. Its copy of the stream grows only when a client or a node *claims* that
more is committed, and then only by batches that a majority of disks hold synced at that instant. Acknowledgments,
deliveries, refusals, fences and checkpoints are held against that copy, and every 5 ms it is held against the disks
again. Votes and admissions are read off the wire.

A disk that the simulator has damaged is credited with what it held before. That took three corrections, each shown by
a false alarm: a flipped bit also costs what the node syncs *later*; a bit must flip in unsynced writes too; and what a
wiped node copies from a deposed leader decides nothing.

Other workers may run in the middle of a disk call, by re-entering the event loop. Continuations would be more general,
but the JDK does not export them. One thread cannot honour a lock, so a node's other disk workers stay out of every
call but a read. Races inside one cycle, and memory ordering, are out of reach.

## What it found

| found as | cause |
|---|---|
| the core never returned | **A follower cut its log in the middle of a batch**, at the end of an epoch that only the leader had. |
| a revoked key opened a publisher | A node let it in while trailing the log, and won before its next sweep. |
| subscribers stalled | A follower that could hear but not speak stayed "current". |
| a subscriber stalled | At an expired position it kept asking a relay, which cannot know. |
| nodes never caught up, or never repaired | Peers that lacked the same bytes, or could not read them, each counted the other as a source (two bugs). |
| publishers locked out | Dead sessions filled a lane for 10 s. |
| damage stayed | Not scrubbed in the unfinished last stride; a repair left unsynced by a kill; expired on the peers but too recent to give up; given up at one segment a second (four bugs). |
| an archive stayed short | With the start file and the oldest segment both lost, the next file was taken for the start. |
| no service, for ever | The leader's copy of a stride is damaged, a follower needs it, and the only whole copy is on a recovering node, which serves nothing and cannot be admitted without those two. 2 seeds in 40,000. The cure is a unanimous election (standing.md). |
| a committed position was "past the end" | 1 seed in 43,000, with no majority and a 100 ms election timeout. Probably the subscriber's 1 s wait is shorter than the leases from leader to follower to relay. `Locator` now asks a confirmed leader instead. |

The first row is the lesson. It first showed after some 100,000 runs, because independent faults seldom leave three layers of
uncommitted tails. A fault that silences several new leaders in a row raised that to 15 in 3,000. More seeds are a poor
substitute for a fault shaped like the protocol's hard case. Requiring service beside *half-connected* nodes, and not
only dead ones, found the third row within 8,000 seeds.

## Planted bugs

One at a time, in a scratch copy, seeds 1 to 1,000 (4 to 12 s on 16 threads).

| bug | seeds that fail | first | caught as |
|---|---|---|---|
| acknowledge before the sync | 904 | 1 | no majority has synced it |
| deliver past the commit position | 907 | 1 | the same |
| let a wiped node vote | 432 | 3 | a leader without enough votes that count |
| do not rewind the client table | 253 | 4 | the node's own invariant; once, a wrong checkpoint |
| admit a node at an uncommitted marker | 208 | 8 | read off the heartbeat; missed in 1,500 seeds before that check |
| ignore the witness's log position | 15 | 155 | a confirmed commit that went back, and others |
| count an earlier epoch's report | 11 | 201 | only as a stall: no run got as far as a wrong commit |
| do not undo a truncated fence | 6 | 186 | a wrong checkpoint; missed in 1,500 seeds before that check |
| do not persist a vote | 4 | 429 | two votes in one epoch |

An earlier build, over 1,500 seeds, also caught: no folder sync after a rename (1,490), no sync of the tail at start
(33), an unconfirmed leader's answer (21), commit without a marker (17), votes by length alone (7), and no link between
checksums (1). It missed two, which are still open: taking reports from a node's earlier life, and calling a resent
message refused. Other rules may make both harmless, but that is an argument and not a measurement. The random runs still miss the second,
in 1,000 seeds, but `UnknownOutcomeTest` and `TrueOutcomeTest` fail when it is planted. `QuorumTest` has a case for the first.

Later faults and rules, and what they find, are in [simulator-faults.md](simulator-faults.md).

## Limits

A seed repeats only on the same build, so `failed-seeds.txt` decays into ordinary seeds; the scripted scenarios do not.
`--trust-disk`, forged datagrams with a valid tag, and clocks that run at different rates are not simulated.

## The long runs

`./kestrel sim --seeds 100000` takes 7 to 9 minutes on about 20 threads. Each run was on a later commit than the one
before, after fixes for what that had found. Every failure of the system was a lack of progress; none was a wrong answer.

| commit | seeds that failed |
|---|--:|
| 9b3a331, just after the cold tier came | 37 |
| 33ed9fa | 2 |
| 824082c, with stricter checks of progress | 0 |
| 5a36006 | 0 |
| e925003 | 3 |
| 188efc9 | 1 |
| e3c114d | 0 |
| ed35445 | 0 |
| 67dfc4d | 2, both [the checker's own fault](bugs/bugs.md#in-the-simulator-and-the-harness) |
| 8ba3e6c, the same system | 0 |
| aa8ac65 and 021a7e0 | 0 |
| 625cd1a | 1: [a stale commit position](bugs/a-stale-commit.md) |
| 6c01891, e3c8d47, 8dfa85b and a87bf1b | 0 |

At ed35445, `./kestrel chaos --seconds 480` also passed four times side by side (seeds 95000 and 95100 on 3 nodes, 95200 and 95300 on 5): 445 faults,
6.1M messages, and at most 8.2 s without service. So did `--seconds 60 --seed 7300 --rate 30000` on two cores. Both held at 67dfc4d too, with seeds 96000 to 96300 and
the simulator overloading the host: 314 faults, 7.0M messages, and at most 16.4 s without service, of 20 allowed.
An independent reader accepted the checker's correction, and three planted bugs failed the same seeds with it as without.

At 021a7e0 it passed on four separate machines of 8 cores (seeds 98000 and 98100 on 3 nodes, 98200 and 98300 on 5): 7.7M messages, and at most 5.0 s without service.
Just before, three of four runs there had failed, each as a node found [its port taken](bugs/bugs.md#in-the-simulator-and-the-harness). They passed with the same seeds once the
harness chose its ports elsewhere, a change that an independent reader accepted.
At 8dfa85b it passed in the same way (seeds 99000 to 99300): 7.6M messages, and at most 3.8 s without service. So it did at a87bf1b (seeds 100000 to 100300), with 7.7M messages.

**A twin that lagged was taken for a hang.** About one seed in a thousand ended with "no progress" until every publisher had finished. In each, a twin was over a thousand numbers behind, all of them expired. It was answered at once and
rightly, but the simulator offered one number every 5 ms, and wanted an acknowledgment within 5 s. Such a twin now offers 32 at a time, until it reaches what must be kept. The demand and its limit are the same.

## A hang that was the simulator's own

Seed 810006045 at 35d6b7eb waited in vain for a reader that never found its place. A late fault had started that reader with one named source, node 2, which had been removed 0.3 s before.
A subscriber keeps to the nodes that it names, so it was right to wait. The simulator ends such readers, but knew of a removed node only until its host was vacated for a new member.
It now remembers every node's address. `MemberScenarioTest` holds the case.
