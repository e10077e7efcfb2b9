# loss-990: a fork's order deleted objects that only the true stream had

**Found** while we tried to prove that [loss-883](loss-883-a-fork-expires-what-a-true-node-set-aside.md)'s limits cost only bytes that the operator had ordered away. For a full node that is so. For the cold tier it was not.

**How it shows.** A fork is given an order beside a copy of the store, and then meets the real one. Either its nodes start there, or a true node that has joined the fork takes the upload lease.
An order for 40 segments deleted 11 that the fork had never had. An order for 90 deleted the whole true stream. The pieces of its unfinished segment went too, to any fork that was longer.

**Cause.** `ColdExpiry` went by position alone. The scrub has long refused to *replace* an object with another seal, and our list of places said so, but deletion had no row.
We had argued that a fork beside a store that is ahead takes no requests. But this fork needs no request, as its order is in its log, and one that is *longer* than the store passes that comparison anyway.
The pieces of the tail had a row, marked "read and not tested". They were compared only within the node's own unfinished segment.

## The first rule, and what it left

It was: nothing is deleted that this log is *known to have otherwise*. The node read the due indexes, and asked the voters for the seal at the end of each run of 256. The run went if a majority bore that seal, or if a majority had answered and nobody had another, as after a restore.
Reading each index took a backlog to 3.08 calls a segment, where `ManySegmentsTest` allows 2.2. So age read only the last index of a run that this process had found in the store before.

We listed three ways past it as beyond any rule. That was wrong, and an independent reading found a fourth.

| way | why the first rule let it through |
|---|---|
| Two of the fork's disks are new, and the third voter is 80 ms away or down. | The first majority to answer had no seal. 22 of 55 true objects went. Waiting for the poll's end mended only the far voter. |
| No voter has a seal of the run. | Nobody objects. |
| The streams part in the store's unfinished segment, which the fork has expired. | A piece that could be compared with nothing went. |
| The store is swapped under a running fork. | What was found in one store counted for the next, and a poll's result lasted a minute. |

Writing their tests showed two more. A mount that changed between two deletions took the rest of the batch from the store beneath it. And a piece that another key had signed counted as damaged, so the fork overwrote it.
By reading only, `salvage/` went by age with no comparison, and two true nodes that have joined a fork would be a majority that bears the true seals.

## The rule

**Nothing leaves the store unless it is shown to be of this log.** No objection is not enough, and no voter's word for an old seal is.

- **A segment** is shown by the hash chain, followed back from the latest seal that a majority shares (`DeletionCheck`). A link proves itself, so it may come from the node's seals, a peer's or any store's index.
  The walk remembers every 256th head, so it is made once for each process. The poll and the run of found segments are deleted.
- **That the store holds that segment now** is shown by a listing just before each batch of 64, through the same descriptor as the deletions. An object's name carries 21 bits of its head for that. An earlier release's has none, so its index is read.
- **A piece** is read again, and goes if it has the bytes that the log has, or had when this process wrote or compared it.

| option, for a swapped store | verdict |
|---|---|
| Read each index before its deletion. | Sound and simplest, but 3.08 calls a segment. It remains for objects with no tag. |
| Remember each seal that was found, or read samples. | Neither shows what the store holds now. The true run may be one segment long, between shared ones and the fork's own. |
| A mark in the store that each finding renews. | Not built. It takes two calls on each node to save one on one node. |
| Refuse to upload behind a foreign index, so that a gap shows. | Not built. Earlier releases do not refuse, and two writers race. |
| **A tag in the name.** | Chosen. It lies in the thousands of the index's `uploader`, from which every release derives the name, so they read it unchanged. |

We had turned the walk down for its length, and that is its price. After a start, the holder of the lease reads one seal for each segment that is kept before it deletes any. From its own disk that should take minutes for a million segments.
For segments older than its folder it is one call to the store each, so some six hours for a million at 20 ms. Both figures are computed; the longest walk that we ran had 1,500 links.

**A wrong turn.** The pieces' digests first outlived a reset of the log. `nodeThatHasJoinedAFork...` failed at once: the true node remembered the true pieces as its own, and deleted them by the fork's order.
For the same reason a node remembers nothing that it writes to `salvage/`, which comes from a file that it has set aside.

**Tests.** `DeletionProofTest` has each way that was not found by reading only, and all of those failed before. It also expires after a restore, with a node down, and after every disk was replaced.
`PreviousReleaseIT` has each release read and expire the other's objects.

## What a true cluster pays

Two of its states are a fork's too, object for object, so both stay with a warning. `DeletionProofTest` has both sides of each.

- **A gap in the store's indexes, for which no running node has the seals.** A longer fork that has expired past the true stream's end leaves just that. Expiry waits until the operator puts the index back, or moves aside what lies before the gap.
- **Pieces of a segment that expired before the store had it,** once the process that wrote them has gone. Nothing else waits for them.

## What no rule can keep

- **What both streams share, below the order.** Those are the very bytes, by hash, that the operator ordered away, with an admin's key and a majority's commit. A true cluster whose third node is down for good has the same disks, store and
  datagrams, and must delete them. `forksOrderTakesOnlyBytes...` passes: each file that the full node loses has the SHA-256 of one that the fork had below its order, and all of the true stream's messages stay.
  The two tests that ask to keep even those bytes stay as expected failures of the assumption.
- **A bucket that is swapped in the middle of a batch,** for one with the same identity. The store has no conditional deletion, and a bucket no descriptor. The rest of the batch then takes up to 64 indexes there, or one piece.
  A tagged object stays, as the fork's name for it differs, and `zstd -d` reads it. One of an earlier release can go. This is reasoned, and not tested.
- **A tag that matches by chance,** once in two million, if no other true segment is in that batch.
- **An earlier release's object that no intact index names.** It is taken for the remains of an upload.
