# Telling a fork by its bytes

**Problem.** A *fork* is what old copies of the folders make when they go on by themselves. It has the stream's ID and history, uses its epochs and positions again, and may be a majority.
A paused node took a fork's seals, and its scrub then overwrote up to 5,126 of its 6,000 acknowledged messages ([loss-854](bugs/loss-854-a-running-node-takes-a-forks-order.md), on real processes, three runs of three).
With other epochs the bytes stayed, but after an accepted loss the node called its sound copy damaged.

A majority must still be able to outvote a node whose segment and seal were forged. So the question is how a node tells true peers from a fork, when both say "your seal is wrong".

## Options

`ForkBesideRunningNodeTest` has 32 cases: the survivor leads or follows, the fork is shorter or longer, its messages have the same epoch or another, and it ends in an earlier epoch, the same or a later one.
Each ends by accepting the loss on the survivor's folder and reading the stream back.

| a differing seal counts | cases that pass | in the model |
|---|--:|---|
| once this log has joined a leader's since the start (`hasJoined`, the old rule) | 0 | fails |
| when it is said again after a majority has confirmed a leader, and this log has all that was then committed | 28 | fails in two ways |
| **when the same account shows, by the chained checksum, that the peer has this log** | 32 | holds |

In the first row, 8 of the 32 had failed for another reason: the survivor stopped on finding two leaders in one epoch, which is right, and the test did not yet allow that.

**The second was our plan,** and it passes the run on real processes. It is Raft's read index, and its argument is that the majority which confirms overlaps the majority which disputes.
But a confirmation is an answer to a heartbeat. If the survivor leads a later epoch than the fork's, the fork's nodes follow it, refuse its log, and answer all the same. Those are the four cases.
The model found a second hole, which we had not guessed: peers that change sides one after the other each have their word counted at another confirmation. Both could be patched, with a mark for followers that have matched,
and one confirmation for all votes. But a match goes by epochs too, and that was [loss-111](bugs/loss-111-epochs-and-lengths-passed-for-a-match.md). Commit 579c0916 has the trial.

**The third needs no time, no leader and no lives.** Each batch's checksum covers the one before, so one checksum stands for the whole log before it. The asker names its log's end, the peer answers with its checksum at the
lesser of the two ends, and the asker compares (`PrefixCheck`). The seal and the proof are in one datagram, so nothing can change between them. A forgery in the middle of a log leaves the later checksums alone, so true peers still outvote it.

- A seal that the node *lacks* needs the proof too. One peer used to be enough for that, and the scrub would then have condemned the segment. Only the seal before the log's start is exempt: an empty log has nothing to compare.
- The proof costs each side the reading of a stride. It is asked for only while some seal needs it, so a healthy cluster pays nothing, and a wrong seal is mended one round of questions later, 0.3 s at most.
- A peer of an earlier release sends no proof, so it cannot outvote a node or supply a lost seal until it is upgraded.
- A forger who changes every checksum up to the log's end has made a fork, and the node refuses to join, as it did before on any stream that was not idle.

**A wrong turn.** The first version compared only committed positions. Seed 30 of `AcceptLossTest` hung: after a power cut four nodes needed a seal for their standing, the seal ended beyond what they knew to be committed,
and nothing could be committed without them. Equal checksums show one log whether or not it is committed.

## Every place where another's word costs committed bytes

We listed each call that deletes, overwrites, cuts or condemns, and asked whose word it rests on. Orders to expire, size limits and the stream's start have [their own entry](expiry-in-the-log.md).
We made the list again about 400 commits later, from every call in `core` that deletes, renames or writes a file or an object. One row was wrong and five were missing, of which one hid a loss.

| place | whose word | why a fork cannot use it |
|---|---|---|
| A seal is overruled (`DigestQuorum`) | a majority's | **Changed:** each voter needs the prefix. |
| A lost seal is fetched | one peer's | **Changed:** it needs the prefix. |
| The seal before the log's start, from a peer or the store | one's | It judges no byte on the disk. A wrong one changes the later seals' links and not their digests, and only a digest condemns. |
| A lost seal is computed again (`SealRebuilder`) | a majority's denial | The result counts only if it leads to the node's own next seal. |
| A stride is repaired from a peer (`Scrubber`) | one peer's | **Changed:** see below. |
| A stride is repaired from the store (`RepairFromCold`) | an object's | **Changed:** the object must bear the node's own seal, or the stride pass the same check. A signature was enough, and a fork has the key. |
| A stride is outvoted (`StrideCheck`), or the loaded tail is (`TailCheck`) | a majority's | **Changed:** other bytes contradict only under the same checksum, or with the prefix. That used `hasJoined` too. |
| A leader's tail is disproved | one peer's | It needs the same checksum over other bytes, which is a forgery and never a fork. |
| A segment's digest is voted on (`DigestVote`) | a majority's | It only withholds or serves, and asks `DigestQuorum` for the rest. |
| The log is cut (`LogMatcher`, `Replica.truncateTo`) | the leader's | Never before the commit position. See the first limit below. |
| The log is copied afresh (`Replica.restartAt`) | the leader's | The files are set aside, and not deleted. |
| A file that was set aside goes (`AsideCheck`) | the log's or the store's | Only if its bytes are there, or differ only in a tail of another epoch that was never known to be committed. Otherwise it waits for its age. **Changed:** see below. |
| A damaged first segment leaves the log (`DamagedStart`) | the peers' starts | The file is set aside. |
| The start skips missing files | the peers' starts | There are no files to lose. |
| A segment is recycled (`RecyclingCheck`) | the store's | The index must bear the node's own seal, or match its bytes. This was only as sound as the seals. |
| The log grows backwards (`Backfill`) | one peer's | It only adds, and only what the chain joins to the log. |
| An object is replaced (`SegmentCopier`) | a node's | Only a damaged one. One with another seal stays if any node has signed it. |
| The store's pieces of a tail are deleted (`StoredTail`) | a node's | **Changed:** only after their bytes have been compared. We had relied on `ColdTierCheck`, which a longer fork passes ([loss-990](bugs/loss-990-a-fork-expired-the-true-streams-objects.md)). |
| Objects expire from the store (`ColdExpiry`) | the log's order, or a majority's retention | **Changed:** the chain of seals must lead to them from this log (`DeletionCheck`). This row was missing ([loss-990](bugs/loss-990-a-fork-expired-the-true-streams-objects.md)). |
| A segment expires from the disk by age (`Retention`, `MajorityRetention`) | a majority's | A `retention` that is shorter than the node's own needs the prefix. |
| A full node takes an order (`ExpiryExchange`) | the leader's | Only as far as the leader's seal is the node's own. See the third limit below. |
| A damaged first segment expires unsealed (`Retention`) | the peers' starts | Their word only lifts the wait for a seal. The reason to delete is still the node's own. |
| The pieces of a damaged segment are deleted (`Salvage`) | a node's | They are copies of strides whose files stay aside on their nodes. |
| A log is imported or given up (`ColdImport`, `LossAcceptance`) | the operator's | `ForkCheck` compares bytes first, and the tail is copied aside. |

### The repair was a second way to the same loss

We expected the seals to be all of it. With them mended, the new random forks still failed on 26 seeds of 150, and 16 of those came this way, from a flipped bit. The scrub fetched the stride from the fork, and it had the right positions,
checksums and epoch. Its keyed hash then condemned the whole segment, and the fork replaced that too.

| option | verdict |
|---|---|
| Refuse a stride that the keyed hash or the next stride contradicts | Two damaged strides in a row with no hashes still let the fork in. |
| Take repairs only from a peer that has shown the prefix | The proof comes on another port and thread than the bytes, so lives matter again. Peers of an earlier release could repair nothing. |
| **The node's own disk must vouch for the stride** (`RepairCheck`) | Its keyed hash does, or the next stride's first header, which names the checksum that it must end with. Nobody's word is needed. |

The stride *before* proves nothing, as the fork may begin inside this one. So without hashes a run of damage is repaired from its end. The price: if the hashes are gone, and the run's last stride is on no node and has lost even its header,
the strides before it stay unrepaired on this node.

### A file that was set aside passed for a tail

Seeds 628 and 899, of the first 900, found a third way. The survivor's last file began with a checkpoint and markers of another epoch, which is what a deposed leader's tail looks like. There was a rule that a file which follows a
fork is kept too. But when the file before could not be compared, as it lay before the new log's start, "unknown" counted as "no fork". The file now stays until that is known (`AsideCheckTest`).

Two more seeds found two more gaps in that comparison. It stopped at a damaged batch, so a file that parted from the stream *behind* rot passed for the same; it now looks for the next sound batch. And a committed batch counted as a
fork only if it held a message, so committed records, which include revocations, could go; any committed batch now counts.

With orders in the act, 9 seeds of 150 lost everything in one more way. The fork had expired past the survivor's end, the survivor set its log aside and followed, and the order, now in its own log, released those files.
An order now releases such a file only on a node that has been full, and only if its hash is the stream's seal. We first thought of excusing the segments that both streams share, and kept the stricter check instead. Before the first condition, one voter's seal proved not to be enough, in 3 seeds of 600: with five nodes it came from the *other* survivor, which had followed the fork too
and still had the true seals. Those that bear the seal must make a majority with this node.

## What the checks catch

`fork.pml` fails with each rule taken out. The simulator's `Forks` ends one run in ten, and `RandomForksTest` plays it alone. These are failures in its first 100 seeds:

| rules | seeds that fail |
|---|--:|
| all | 0 |
| any peer's seal counts, as under the old rule at a node that has joined | 55 |
| any peer's stride repairs | 18 |
| any signed object repairs | 0; only the scripted test catches it |

At first the act checked only that no byte was destroyed, and the second row was 2: the new repair refuses the fork's bytes even after its seal has condemned them. So the act also checks that a survivor takes none of its own bytes for forged.

## Limits

- A follower learns of a commit a moment after it has acknowledged it, and its disk records that up to 10 ms later. A fork's leader can cut that last moment off as a tail. Nothing in the node can tell it from one.
- If the fork has recycled or expired past the survivor's end, no byte is left to compare. The survivor sets its log aside and joins the fork.
- If such a survivor's disk is full, it also carries out the fork's order on the whole segments that both streams share.
- Two different logs have the same checksum at a given position once in 2^32 times.
