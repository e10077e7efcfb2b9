# Expiry in the log

**Problem.** An order to expire, each member's size limit and the stream's start passed from node to node in the peers' status, which has no epoch and no log behind it.
They were kept in three small files and two objects. Four bugs resisted every patch:
[loss-854](bugs/loss-854-a-running-node-takes-a-forks-order.md) and [wrong-853](bugs/wrong-853-rot-holds-an-order-up.md), where each fix of one caused the other,
[wrong-632](bugs/wrong-632-expired-messages-came-back-after-a-loss.md), whose fixes deleted real messages twice, and [wrong-532](bugs/wrong-532-a-raised-budget-hid-a-silent-standby.md).

**The rule.** A node deletes by an order only once that is a committed record of its own log. One optional record, and its checkpoint section, holds the order, the start and the limits.
Only the order is a reason to delete. The start and the limits tell what has expired from what is missing.

## What the pure rule lacks

A prototype had shown both gaps, on the 54 cases of `ManualExpiryTest` and `OldCopiesTest`: with the order as a record and nothing else, two cases with full disks failed, and six that undo an order.

**A full disk commits nothing.** So a node without room, and no other, takes an order directly.
Only the leader hears the operator, and it checks the key again after a majority has confirmed it ([loss-216](bugs/loss-216-a-revoked-key-expired-messages.md)).
A full follower takes the leader's word as far as its own seals agree. Such an order frees that node's disk, and never the cold tier. The leader logs it once it can, and so does a later leader if a majority holds it.

The old code had one more case: a node with nothing sealed took the order for all that it had set aside. That is a peer's word with no check. It now asks for the seal of its first such file, and so frees them one at a time until the log reaches it.
That first failed, because a file that was set aside went only once the order had reached the *log's* start.

**A fork's log can become the node's own.** Random forks in the simulator showed, in 9 seeds of 150, that records alone do not end the loss. If a fork has expired past the true node's end, nothing is left to compare the logs by.
The node sets its own aside and copies the fork, whose order then deleted the last true copy. So an order takes such a file only if the file's own SHA-256 is the digest in the present log's seal.
The node's catalog would not do, as it takes the fork's seals once it has the fork's log. 
That still lost messages in 15 seeds of 400: the part that both streams share has the right hash, and only the fork had ordered it away. So these files fall under the same exception as a full disk.
An order takes them only once they have left the node no room, and then only those with the right hash. No seed of 400 fails. The cost is that a node with room, which was down while an order passed its end, keeps its old files until their age.
It does not serve them, and its log says that they may be deleted.

**Nothing shows whether a restore is meant to undo an order.** So a record binds only the history that wrote it. If a folder within reach, or the store, holds messages before the furthest order that any of them knows,
`--accept-loss` refuses until it is given `--expired=keep` or `--expired=drop`. The founders carry the answer, and the first leader logs it. A leader that was not told deletes nothing.

- The question needs 26 bytes from each node, and an `Announcement` had 4 left under the least MTU. So it has a companion datagram, and does not count without that.
- The earlier release wrote its order to the store at once. A record would have waited up to 20 s for the next upload of the unfinished segment, so an order now asks for that upload.
- A backup from before the order, with no other trace of it left, still undoes it silently. Nothing is there to ask about.

## What a leader may take from its peers

We first appended a proposal only after a majority had confirmed the leader since it was made. Work on the seals showed, before ours had run, that a fork's nodes answer the heartbeats of a leader whose log they refuse. So a confirmation proves nothing against a fork.
A claim now counts only with a prefix that shows the sender to have this very log. There are three: a start, an order that no log has, and a `retention` that is shorter than the node's own.
We had not suspected the last. Without the proof, a fork with a short `retention` made the true node delete by age (`forksShorterRetentionDeletesNothing`).

## The start and the limits

| option | result |
|---|---|
| The leader computes the start from the largest limit alone. | Not built. A member that joins late, or whose budget is raised, never has what the formula says, so a gap would be *missing* for ever. |
| Only the leader says what has gone. | Not built. A leader without its mount, or with a hung disk, would hold the start back while the others delete. |
| **Each voter says how far it has let go what no member keeps, and the leader logs the furthest.** A silent member is taken to keep what its logged limit allows. | Chosen. No budget is compared with another, so all that tracked whether a raised budget was filled has gone. |
| Readers are told only the logged start. | Not built. It trails by a round of accounts and a commit, so with several segments going each second a reader might never find it. A node also tells the start that it is about to propose. |
| The logged start also moves the cold tier's, in place of `StartWithinReach` and `ColdStart.passInherited`. | Built, and about 50 lines shorter. **It gave a wrong answer** in 1 of 521 cases: nodes that ran for a while without their store log a start beyond what the store still has, and a replay then skipped that. |
| The store's object `start` is no longer written. | Built. 6 of 408 cases fail. What expires in the last seconds before a site is lost is called missing, and expired segments are uploaded again. The object stays, as an explanation that never causes a deletion. |
| The file `expired` goes. | Not built. A node judges age and room for itself, and may delete before anything can be logged. After a crash, only that file says that it did so on purpose. It no longer takes a peer's word. |

A member is logged as keeping nothing when it is added, or given up by a loss. One without an entry keeps everything. That is the distinction that wrong-532's attempt lacked.

Our first run failed three cases of 267 for real reasons, each a use of the peers' record that we had missed. A damaged first segment was set aside on it, which now goes by the logged limits.
Voters on new disks called missing what a silent standby kept. And a gap in the store that was too old still waited for a silent member.

### A founder that never told its limit

Seed 5055 of the simulator left a reader from the start waiting beside a sound majority. One of five founders had been killed at the moment when it caught up.
A node gives no account before it has a commit, and is asked only every 300 ms, so nobody had heard its limit. It had no entry, and so was taken to keep everything until its removal. The earlier release had not waited for such a voter.

| option | result |
|---|---|
| Ask for accounts sooner. | Not built. It only narrows the window. |
| Take a voter without an entry to keep what the others do. | Not built. That is wrong-532 again, for a voter that has been down since before an upgrade. |
| Enter founders as keeping nothing, like members that are added. | Ends the wait, but alone it gives a wrong answer: a member whose digest thread hangs copies the stream, tells no limit, and is then not awaited. Added members already had that hole. |
| **Every new member starts as keeping nothing, and loses that entry once it has taken the log for 2 s without telling its limit.** | Chosen. The two tests `RaisedBudgetTest.founderThat...` each fail without their half. |

The founders' entries are in the first checkpoint, so no leader can die before it has logged them. They are written only if the first leader has `expire_by_size`, as other clusters would pay a record for nothing.
If that setting comes later, a founder that has never been heard is still awaited, which is the safe side.
One gap is left: a member that tells no limit, and falls silent within 2 s of its first report to a leader, is not awaited for what it copied in that time.

## Upgrades

The start and the limits are logged at version 8 too, as the earlier release skips the record. The alternative was to keep the old code beside the new until the raise.
Orders need version 9, because an old leader could not log one. Until then `expire` refuses, and names `raise-version`.

| what an earlier release left | what happens to it |
|---|---|
| the file `expiry-order` | That node goes on obeying it. After the raise it is logged if the leader has it, or a majority. One follower's alone is not, as it may be a fork's. |
| the object `expiry-order` | A start with `--accept-loss` reads it, and asks. |
| `size-limits` | It stands in for a member that has not been heard, until the first record. |
| `expired`, and the object `start` | They give the first start that is logged. |

## Where else a peer's word touches expiry

- `TieringContext.recordedExpiry` took any peer's record. The suspicion was right: a fork's record made the scrub forget an object that the store had lost (`forksRecordOfExpiryExcusesNothing...`). It has gone.
- That no peer has a sound copy lets a damaged first segment be set aside, which keeps the file. It also lets one go unsealed, but only for the node's own reason.
- A peer's oldest position only holds deletions in the store back, and a peer's record of expiry only makes a reader wait.
- A peer's word that it has just read an object spares this node the reading, but not the look at the index and the object.

## Size

We had expected some 700 lines fewer, and have about 800 more. The patches that went were about 480 lines. The record, its proposer, the proofs, the question at a restore and the reading of what earlier releases left are all new,
and the two removals above that would have helped gave wrong answers.
