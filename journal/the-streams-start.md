# The stream's start

**Problem.** An independent check found three bugs with one cause: each part of a node had its own guess at how far back the stream reaches.
[wrong-1010](bugs/wrong-1010-the-start-passed-a-returning-node.md) judged each peer against the asker alone, [loss-1001](bugs/loss-1001-nobody-copied-from-a-standby.md) left the standbys out,
and [other-1096](bugs/other-1096-keep-moved-the-start-across-a-gap.md) counted any file as held.

**The rule.** Each copy is a range. The stream starts where the union of the ranges that are joined to its end does. `Holdings` computes that and knows nothing else. Its callers differ only in the ranges that they give it:

| who asks | the ranges |
|---|---|
| expiry, and a reader that is told "expired" or made to wait | What each member last said. A silent one reaches to the end, and starts where its limit would leave it. |
| a fresh copy of the log | What the members that answer have and the store lacks |
| `--expired=keep` | Each folder's log and its files aside |
| `member remove` | The members that answer and the store, with that member and without it |

It replaced both `keptFrom`s, `keptByThoseThatAnswer`, `keptByTheSilent`, `firstUnstored` and `heldFrom`.

## When a member is behind a gap

| option | verdict |
|---|---|
| Never: a member that is behind a gap soon sets its files aside, and says so. | Not built. One that cannot, as with a hung disk, would hold the start back, and replays from the start would fail as missing. `startPassesWhatANodeHasFromBeforeATrueGap` holds that. |
| If its commit is before the least start of the others. | Not built. Two members that join only each other would count. |
| If the union does not reach its commit. | Not enough. An answer is up to 900 ms old, and the asker's own start is fresh. A small node that lets several segments go in that time finds a gap that is not there. |
| **As that, once it has reported the same commit for 300 ms while the stream was further on.** | Chosen. A member behind a true gap cannot advance, so this only delays the verdict. Until then readers wait, as for a silent member. |

The same change closed a race that had been seen by reading: the answering and the silent members were read in two steps, so one whose answer came between them counted as neither. One call under one lock now covers both.

## Mending a start

0.3.0 may have logged a start too far, and a node that takes its files back can put it too far today. So from version 10 the start falls again.

- We first meant the leader to lower it to what the members hold. A leader that expires by size cannot read the age of what it lacks, so it would have undone expiry by age whenever a peer was slow to delete, and that peer's neighbours would have redone it.
- So **the holder makes the claim,** and only if its first segment is too old neither by the majority's clock nor by its own, is undamaged, and fits its budget. The leader takes the claim with a proof that the holder has this very log, which also shows that no gap follows.
- The start never falls before an order, or before what any voter that answers now claims. That is why it cannot oscillate.

This shows readers nothing new: a node has always served what is on its own disk. It makes the other nodes agree with that one, and wait for it when it is down.

We tried it on real processes. 0.3.0 logged such a start, and four of eight replays began at number 601. After a rolling upgrade three of six still did. After `raise-version` all eight began at 1, and a backup was whole.
In an earlier try, one of 0.3.0's replays began at 201 with no restart at all. We did not trace that; an answer that was out of date would explain it.

## Copying from a standby

Every reading of a peer now has the standbys as a last resort, where there were two lists. A fresh copy starts at a standby's start only as far back as its own budget would keep. Otherwise a small voter would copy a far standby's terabytes before it could vote, only to delete them.
**The cost:** a wiped voter that keeps more than the other voters regains its standing only after that copy. A fresh copy also waits 6 ticks for a standby that is down, as it did for a voter.

Three uses still look only at the voters, on purpose. They decide when a node stops claiming first files that it has lost, fetches those from the store, or deletes from the store. None can lose what a standby has, and with the standbys a small node that had lost its file `start` would claim all that the largest one keeps.

## Removing a member

The leader works out who is a sole holder, as only it has the limits and the last words of the silent. It says so in its account to a tool, and the command waits for an answer that clears the member.
Refusing in the leader itself would have taken a new verdict, which 0.3.0's commands do not know. So a command of 0.3.0, or one that meets a leader of 0.3.0, makes no check.

## Spare segments

A limit counted the member's spare segments, and each node took a silent member to have as many as itself. With 8 against 1, seven segments that the silent one kept were called expired. Assuming the fewest would have made every replay from the start wait for any equal voter that is down.
From version 10 each member takes its own spares off the limit that it tells.

## What the checks see now

No random run could have shown any of this: all members had one budget, and any expiry by age was taken on trust.

- **The simulator.** In two fifths of the runs that expire by size, each member keeps once, twice or four times the plan's budget, or everything, and most such runs add a standby. No reader or publisher may be told that anything has expired which a sound member still owes, and in the end the logged start must not have passed it.
  Expiry by age is held against the true time at which each message was offered.
- **Chaos** records the cluster's budget and retention. Each expired retry, each reader that is told of expiry, and each start that passes messages over must be due by one of them.

With every such run unequal (`-Dsim.unequalBudgets=1`), 0.3.0's code broke the new rules in 2 of 703 runs. Checking only what readers were told found none in 603, which is why the log's own record is checked too.
The first 1,500 runs of the new code failed 16 times, and the next 2,200 seven times:

| what failed | verdict |
|---|---|
| A returning node waited at a damaged last copy. | A bug: [hang-1220](bugs/hang-1220-a-copy-waited-at-a-damaged-last-copy.md). |
| Retries of old numbers, or a reader, waited while the member that keeps more was down. | As the manual says. Such runs ask the bare majority only for what every member keeps. |
| A last copy was damaged, so a reader was told "missing", or its node could not seal it. | Nobody can repair that. We first let such a node count as healed, and the simulator then damaged the only other copy. |
| A reader passed over what a new member had finished copying a millisecond before. | The member had yet to say what it keeps. The start is mended once it has, so it counts from 600 ms after its first standing. This is what is left of [wrong-532](bugs/wrong-532-a-raised-budget-hid-a-silent-standby.md). |
| A group that was tied to a small node was told "missing" after 6 s, not 3. | A bug: [slow-1380](bugs/slow-1380-a-group-learned-twice-what-is-missing.md). Until it was fixed, those runs tied no group to one node. |

After that, one of 4,500 runs failed. In seed 23331, twins that were over a thousand numbers behind did not finish within 5 s while only a follower and a standby had those numbers. We have not traced it.
