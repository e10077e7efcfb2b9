# loss-990: a fork's order deleted objects that only the true stream had

**Found** while we tried to prove that [loss-883](loss-883-a-fork-expires-what-a-true-node-set-aside.md)'s limits cost only bytes that the operator had ordered away. For a full node that is so. For the cold tier it was not.

**How it shows.** A fork is given an order beside a copy of the store, and then meets the real one. Either its nodes start there, or a true node that has joined the fork takes the upload lease.
An order for 40 segments deleted 11 that the fork had never had. An order for 90 deleted the whole true stream. The pieces of its unfinished segment went too, to any fork that was longer.

**Cause.** `ColdExpiry` went by position alone. The scrub has long refused to *replace* an object with another seal, and our list of places said so, but deletion had no row.
We had argued that a fork beside a store that is ahead takes no requests. But this fork needs no request, as its order is in its log, and one that is *longer* than the store passes that comparison anyway.
The pieces of the tail had a row, marked "read and not tested". They were compared only within the node's own unfinished segment.

**The rule.** Nothing is deleted from the store that this log is known to have otherwise. That holds for age too, since a fork may have a shorter `retention`.

| option | verdict |
|---|---|
| Hold each index against the node's own seal. | Not built. A true node that has joined the fork still has the true seals of what it set aside, and a new node has none. |
| Put the chain's head into the order. | Not built. It changes a record, does nothing for age, and cannot be reached from a store that ends before the order does. |
| Walk the seals back from the log's start. | Not built. That is up to 30 days of them, and a new node would read each from the store. |
| Delete only what a majority bears out. | Not built. After a restore no node has the old seals, so nothing would ever expire. |
| **Read the due indexes, and ask the voters for the seal at the end of each chained run** (`DeletionCheck`, `SealPoll`). | Chosen. The run goes if a majority bears that seal, or if a majority has answered and nobody has another. |

The whole run stays if it fails, the shared part too, and the log says why once a minute. The price is a round of accounts, about 0.3 s, for each run of up to 256 segments, and a read of each index.
That read took a backlog to 3.08 calls a segment, where `ManySegmentsTest` allows 2.2. Reading only the run's ends, or samples, would miss true objects that lie between the shared ones and a longer fork's own.
So age reads only the last index of a run that this process has already found in the store, one by one, before it recycled its own copies (`FoundRun`). After a restart, and for any order, every index is read.
A forged index now holds expiry up as a legal hold does, until it is mended or moved aside.

A piece of an earlier segment is compared with the disk or the stored segment before it goes. An expired one can be compared with nothing, so it waits until the segments before it have gone.

**Tests.** In `ExpiryBesideForkTest`, `forksNodesDeleteNoObject...` and `nodeThatHasJoinedAForkDeletesNoObject...` fail without the rule, and `forksNodesExpireNoObject...` shows it for age. With the check of segments alone, four of the five cases still lost the pieces.

## What no rule can keep

- **What both streams share, below the order.** Those are the very bytes, by hash, that the operator ordered away, with an admin's key and a majority's commit. A true cluster whose third node is down for good has the same disks, store and
  datagrams, and must delete them. `forksOrderTakesOnlyBytes...` passes: each file that the full node loses has the SHA-256 of one that the fork had below its order, and all of the true stream's messages stay.
  The two tests that ask to keep even those bytes stay as expected failures of the assumption.
- **The true stream's pieces, if the streams part within that unfinished segment,** and the fork has expired that segment without storing it there. Every seal then agrees, and the fork has nothing left to compare them with.
  It is the state of a true cluster that expired a segment while its store was down. So less than one segment of true messages can leave the store. The true nodes' disks keep that segment, since no seal of theirs covers it. This is reasoned, and not tested.
- **A run of which no voter that answers has a seal.** That takes a fork whose nodes were all restored or replaced after those segments.
- **By age, in a store that is swapped under a running fork,** for one with the same identity, if the first run that falls due passes over all the true objects and ends in the fork's own. That is the price of `FoundRun`.
