# Long writes stop at a block's end

**Problem.** At peak, the wait for a write, the write and its sync were 900 to 1,040 µs of a median of 1,330 to 1,680. Each write ended inside a block,
so each had a [copy of that block](bugs/loss-27-torn-sector.md) beside it, with a flush of its own, and the next write waited for both.

**Options.**

1. *The leader pads its batches to blocks.* A follower cuts its writes at other places than the leader, so every batch would need padding. That is 2 KiB on average,
   for batches of a few KiB, in every subscriber's stream and for 30 days. In the floor's probe, padding is no faster than option 2 at peak (a p50 of 342 µs for both). Not built.
2. *The writer leaves the unfinished block for the next write.* No format changes. The batch that the block's end cuts waits for one more write.
3. *The copy goes into the same write,* after the log's end. The next write would cover both versions. Not built.

**Choice.** Option 2, for a write of four blocks or more that leaves at most a third of its bytes. Those are the bytes that have waited least. Every other write has a copy
as before, so a quiet log is unchanged. A cut batch that nothing follows gets a short write at once.

Three nodes on one virtual disk, 32 cores, 2M msg/s on recycled files, spinning forced on, in shuffled order. Cells are p50 / p99 in µs, and in brackets the disk's three stages in the median:

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| a copy for each write | 1,680 / 4,456 (1,039) | 1,519 / 3,199 (1,014) | 1,331 / 2,927 (902) |
| whole blocks | 1,636 / 4,456 (922) | 1,308 / 3,094 (786) | 1,147 / 2,341 (734) |

At peak, a copy by one of the three nodes still falls within 10 to 14% of the writes. A bolder rule, of two blocks and two thirds, won one quiet round and lost the other (935 against 1,122, and 977 against 782).

**A surprise.** 11 simulator seeds of 300 failed at first. The four that we traced each had a drive that loses writes. The checker excuses a damaged node if a snapshot from before the damage holds the batch.
A batch can now be written in two parts, and if the drive loses the first, no snapshot has both. The checker now also accepts a front in one snapshot and the rest in a later one. It still requires that
the node synced every byte (`HolderTest`), and those seeds pass.

**Tests.** `TornWriteTest` garbles every block of each write in turn, on real files, and recovers. It fails if a write covers a cut batch's first block again, or if a truncation leaves the next write's start where it was.
The first of those mistakes also fails `TornSectorTest.nothingAcknowledgedIsLostWhenAllLosePowerAmongLongWrites`, though only on one seed of ten.
