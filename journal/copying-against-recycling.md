# A fresh copy races the recycling

**Problem.** An independent check wiped a follower at peak, with full disks and a cold tier. It started afresh 11 times, every
1.2 s, and caught up only when the load stopped; at 300k msg/s on separate machines it took 4 or 5 starts. A fresh copy begins
at the leader's oldest segment, which is the next to be recycled. Once overtaken, the node waited a second to be sure that no
peer had those bytes, and then began again at some point in the next segment's short life.

**Options.**

1. *The leader names a start that is a second or two ahead of the recycling.* Tried, and never committed: 43 of 4,000
   simulator seeds failed. The node lacked what the others then kept after all, so a replay from the start skipped messages,
   and nodes with good logs dropped them.
2. *Sources hold on to what a peer is copying.* Not built: a slow peer could then fill their disks.
3. *Ask the leader for its start at every heartbeat of a catch-up, and begin afresh the moment that it passes the copy.*
   The copy then has a segment's whole life to get ahead, and nothing is left out.

**First choice.** The third. At peak on a busy machine, with `--fault 1s:wipe-follower`, a node began three times in 0.5 s, and was in
good standing 6 s later.

**It was not enough.** The independent check's own run, with a cold tier and a relay on the same busy machine, still failed: 50
starts in 13 s, and good standing only when the load had ended. Its earlier run had copied at about 190 MB/s, against 275 live,
at which no start could win. But on separate machines at 300k msg/s it also took 6 and 3 starts, and 7 and 4 s (8 and 9 before).

**Choice.** The third, and the first within limits. The leader names a second position, `freshStart`: up to 16 segments on, or 4 s at
peak, and only past what it has itself checked in the cold tier and so could recycle at any moment. Only a node that must
start afresh anyway uses it, and nothing is skipped that the leader would have kept. Starting at the *end* of the cold tier would
make a rejoin take seconds however large the disk; we chose not to, as every skipped segment has one copy fewer.

Two things slowed the copy itself. It shared one feed's thread with whoever read from that node, so a new reader is now dealt past
a feed that sends over 200 MB/s. And a node far behind kept its turn to upload.

At peak with `cold_store` in memory, `disk_budget=4GiB` and `--fault 12s:wipe-follower`; three nodes on one disk, alternating:

| | starts | live after | copied at | sequenced a second |
|---|---|---|---|---|
| before (052fe90) | 3, 2, 2 | 21, 17, 20 s | 423, 520, 448 MB/s | 1.91M, 2.00M, 1.93M |
| after (f353d46) | 1, 1, 1 | 10, 13, 9 s | 574, 513, 627 MB/s | 2.00M each |

**A guess that we gave up too early.** That three readers of 128 KiB at a time limit the copy. Six readers gave 439 MB/s against 429, and reads of
512 KiB gave 555 (one run each, on a busy machine), but a write that messages wait for may queue behind each read. Neither was kept then;
it was in truth the first of [several limits](returning-at-peak.md).

**What is left.** No start can help a copy that is slower than the stream, as on a host with more runnable threads than cores.
We do not slow the publishers for it unless the majority needs that node: one slow host must not set the venue's pace.
`RejoinScenarioTest` holds both rules.

[The audit](audit.md)'s runs at peak still found copies of 111 to 490 MB/s after this. [returning-at-peak.md](returning-at-peak.md) goes on from there.
