# loss-90: a passing read error was taken for a bad sector

**Found by** reading, in two independent checks. It was then shown in the simulator, and the first case below on real processes.

**How it showed.** A few reads in a row failed on sound disks, as when the path to shared storage drops for a moment.

- At a start after a power loss, every node cut its log and marked its disk as lost, so that only `--accept-loss` could start the cluster.
- A block of seals was written afresh. If that happened on every node, the seals of expired segments were gone for good.
- The ballot was read from its older slot.
- A small record, such as that of a clock which has stepped ahead, was taken for blank.

**Cause.** [A block was bad once it had failed five reads](crash-8-bad-sector-and-missing-file.md), which takes microseconds. The search for signs of damage beyond the log's end, and the look for a seal, took even one error for an absence.

**Fix.** A block is bad only if it also fails 16 reads between which a written block of `start` or `ballot` is read without fail. Otherwise the error is thrown: a start fails before it has marked anything, and the seals' thread tries again later.
Every read at a start that acts on an absence goes by this one rule.

**Limit.** An error that keeps to some blocks for that long is a bad sector to all appearances, and is treated as one. That is [hang-93](hang-93-one-garbled-read-at-a-start.md), with reads that come back garbled.

**Test.** `PassingReadErrorTest`.

**Cost.** A bad block is read 22 times, not 5. A start that meets an outage of the disk exits, and must be repeated.
