# What an accepted loss may destroy, or bring back

## A fork is not a tail (loss-141, loss-140)

Old copies that go on by themselves make a second stream. When a loss was then accepted, the last current folder's messages passed for a tail that was never committed, and were deleted. There are three rules now, each with a test that fails without it alone (`OldCopiesTest`).

1. **Every founder compares its committed log with the store** before a history is founded on the store's copy (`ForkCheck`). Only the node with the flag used to. This keeps the wrong stream from going on at all.
   The first version stopped the node that found a fork. The others then gave it up as absent after 5 s, and went on. It now keeps running and keeps objecting.
2. **A file that is set aside remembers how far it was committed,** in its name, so the rename saves it. Differing messages before that point are a fork whatever their epoch. This covers a node that the others have recycled past, where no loss is accepted.
   Keeping every differing file was rejected: each deposed leader that returns late would log an error, and keep a segment for 30 days.
3. **At an accepted loss, a tail is kept too.** A disk records a commit up to 10 ms late, and no rule can tell a fork within that time from a true tail. So the tail's files are copied aside before an import overwrites them, or a founder cuts them.
   Copies that turn out to equal the stream go by themselves. Guarding the import and the explicit cut was not enough: the test without a cold tier showed that the new leader's ordinary matching cuts a tail as well.
   A disk with no room for the copy logs that, and goes on.

## A record without a checksum (wrong-71)

Two releases wrote the object `history` as bare words. Refusing all of those would refuse every sound store too, and the old test, "one bit from the node's own history", needed a disk. But the segments repeat every word (`BareHistoryCheck`).
A jump's position is in its segment's name, its offset starts a batch that states the count of messages, and the surviving log ends where the epoch changes. The test flips each of a record's 320 bits, and none of those records is believed.

If the jump's segment has expired or was never filled, or two jumps share a segment, the check cannot be made. The node then prints what the record says, and asks for `--trust-history`.

## When no trace is left

Without a cold tier, take a loss that gives up some messages, and then lose every disk of the new history. What remains equals what remains if the first loss was never accepted. So a folder with the given-up messages brought them back,
and a clock that had gone back put the new positions inside or below the forgotten history's. No rule in the nodes can help. As for revoked keys, a record must be kept outside the disks.

- The node with the flag writes `last-loss` beside the cluster file. At the next loss it refuses any present folder that goes beyond what was kept, and says where to cut it. It does not *enter* the noted history, as it does the store's:
  the other nodes' backups could then not join, and restoring the same three backups twice would stop working.
- If that note or the store tells of a history that the surviving log is not of, the new one starts at least 2^50 beyond it, whatever the clock says. Merely exceeding its ID is not enough, as nothing shows how far it went.
  Always adding 2^50 for each earlier loss was rejected: a restore with no note, under *right* clocks, could then land inside an earlier history.

With the note gone too, both remain possible, and are stated as limits. Tests: `LastLossTest`.

## Revoked keys (access-6)

The proposal was to refuse `--accept-loss` without `revoked-keys` or a flag that says there were no revocations. Most clusters have revoked nothing and have no such file, so the documented command would fail for them in an emergency.
Whoever has lost the file would pass the flag, and be no safer. The node now says at the start that the file is missing, and what follows from that.
