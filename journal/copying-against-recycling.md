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

**Choice.** The third. At peak on a busy machine, with `--fault 1s:wipe-follower`, a node began three times in 0.5 s, and was in
good standing 6 s later. No test in `mvn verify` holds this.

**It is not enough.** The independent check's own run, with a cold tier and a relay on the same busy machine, still failed: 50
starts in 13 s, and good standing only when the load had ended. Its earlier run had copied at about 190 MB/s, against 275 live,
at which no start could win. But on separate machines at 300k msg/s it also took 6 and 3 starts, and 7 and 4 s (8 and 9 before).
Next: the first option, but only as far as the leader has seen the cold tier hold, and only for a node that must start afresh anyway.
