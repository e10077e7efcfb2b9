# Beyond a minority: stop, say so, and start a new history

**Problem.** Two independent checks did what an operator would do in a disaster, and Kestrel lost or forked the stream without a word.

| what was done | what happened | why we had missed it |
|---|---|---|
| The cluster file was edited from 3 nodes to 5, with a partition half way | Two leaders; 16,741 acknowledged messages lost | Every test gave all nodes one file |
| Two of three nodes were started empty, as `status` advised | The stale third led; 36,045 lost | The simulator keeps its faults within the promises, and we thought of a unanimous election as the best that could be done |
| One folder was restored, with the cold tier intact | 78,905 messages that the store still held were ignored, and 8,477 lost positions were valid again | Nothing ever looked in the store beyond the log's end |

## Refusing

**Members.** The key of the nodes' datagrams is derived from a checksum of the list, as written, and from the history. That costs no byte on the wire, and no message can be overlooked. A separate
`Announcement`, under a key that all share, tells each side why it is ignored. We first meant to compare only the number of members, as [admission numbers](admission-numbers.md) make a changed
address safe. Comparing the whole list is easier to explain, and it shortened the procedure for a new address from six steps to four.

**Lost disks.** The ballot file records whether a disk started empty or was contradicted by its witness, until the node has caught up. A unanimous election needs a majority without that mark.
A freshly formatted disk counts only while nothing has been committed, or `format` would be a way round.

**The cold tier.** An object beyond a leader's log proves nothing by itself, as the leader may have been deposed. We meant to have it confirmed by a majority first; but confirming commits a marker, whose later
epoch then outranks the store's longer copy. So the election itself is the confirmation. If the evidence is older than the candidacy, the winner stops before it writes anything. If not, it resigns, and the next election decides.

## Never using a position twice

| option | |
|---|---|
| A history's ID that clients keep beside their position | Every snapshot, script and `sub --from` holds a bare number today. |
| A real gap in the log (the design's plan) | Positions stay the same everywhere. But about twenty classes assume a log without gaps: recovery, catch-up, seeking, de-duplication, retention's sums, the chain of seals, uploads, the audit. Each would get a path that runs once in years. |
| A shift in each batch's header | It describes itself, but costs 8 bytes a batch for ever, and does not tell a waiting reader that its position is gone. |
| A log without gaps, and a table that shifts what clients see | Kept. |

Only the last was built. Nodes, relays and the archive work in offsets as before. The leader translates acknowledgments, and a subscriber gets the table from its source and translates for itself. The table is empty until
there is a loss. The price is two kinds of number after a disaster: `verify` and file names use offsets. Message numbers get the same shift, since SoupBinTCP readers resume by them.

**How far to jump.** Our first rule was the larger of the clock's count and 17 TB beyond the known end, plus up to 64 GB at random. A seeded test of three disasters in a row failed in 17 of its 40 seeds, most of them for this reason:
with every disk wiped, the next history knew nothing of the last, started below it, and clients rightly ignored it. Now the position is simply the nanoseconds since 2027. No stream averages a byte a
nanosecond, so that is beyond every earlier history, known or not, and it orders them. A fixed jump is used only if the clock is evidently wrong. The same test then found that a copy from the cold tier
made the node claim, and try to repair, everything before it.

## Who founds it

The flag goes to any one node, which need not have the best copy. So it only announces the operator's word, and abstains from elections meanwhile, or a unanimous one could hide the loss. The node with the
longest log founds the history, and names the nodes that are present, each by a nonce. They are in good standing at once, as none has promised anything in that history. Only a log that reaches the history's start may stand, so
the empty ones cannot outvote it. With the flag on several nodes there is still one founder, and in a cluster that can go on the flag does nothing.

Segments that are finished after a loss have the history's ID in their names in the cold tier. We had planned to move the old history's surplus objects aside, but that cannot be done safely before it is known
that there is a loss, and a surviving part of the old cluster could upload more.

## What an independent reader found

The model leaves all this out, and the random simulator stays within a minority, so it had only its own seeded test. That passed 200 seeds. A reader then reproduced these within a quarter of an hour.

| finding | our wrong guess | now |
|---|---|---|
| **An acknowledged position delivered other bytes,** in 11 of 60 seeds | That the jump belongs at the surviving log's end. A deposed leader's tail was never committed, and the lost majority had committed other messages there. Our test never cut a leader off. | The jump is at the last known commit, and the tail is shifted. |
| A history that only its founder had saved stopped a majority that had gone on without it | That the higher ID always wins | A history binds other nodes only once it has a leader, and clients and the store only once something is committed in it. |
| One missing index, 20 segments from the end, made the import discard the whole cold tier | That a hole can only be an unfinished upload | A hole outside the window of uploads is damage, and the stream goes on past it. |
| A flag left in a service's file gave up a host that was 11 s late in a later, ordinary failure | That the flag is harmless once used | After a first loss, absent nodes are given up only if the flag names the history. |
| A survivor without its ballot file used lost numbers again | That the log need not know of its jumps | Epochs jump too, so the log shows it, and such a copy is refused. |
| Damage in the only copy left a leader that could never commit | | It stops, and names the file. |

The first had a consequence. A disk knew its commit position only as of its last checkpoint, up to a segment back, so after a restart a short log would have been shifted whole. We could have kept the position in a file of its
own, at a sync each time. Instead the leader adds a marker 20 ms after a commit. It first did so whenever that was due, and on slow disks the marker's own sync held messages up: a test of catching up changed from its usual
result to 13 of 30, where it needs 15. Now a marker goes with a batch of messages, or when none is under way.

## What a second reader found

A second reader, given the mended code, found nine more. Most came from taking one node's word where the survivors differ.

| finding | our wrong guess | now |
|---|---|---|
| **An acknowledged position delivered other bytes** | That a peer's commit position vouches for our log if our log has a batch that ends there. Every log has one at the end of a segment. | A commit is announced with its epoch, and both must match. A tail that contradicts one is cut off first. |
| **A late invitation erased an acknowledged log** | That an incarnation is fresh enough. The node had had a leader since, and its log had grown. | An invitation names a nonce, which is drawn anew whenever the node has had a leader. |
| An uncommitted tail hid a longer copy in the cold tier | That the log's end is what to compare with the store | The import starts from the commit position. |
| The import dropped the last copy of a segment | That the store has all that is before its end | A log is dropped only if the store has all of it. |
| A founder that restarted split the survivors between two histories, neither with a majority | That an invitation always arrives | The founders are saved. A node with the flag joins the other history if that loses nothing. |
| A ballot file that was one loss old used lost positions again | That one jump of the epochs is enough | They jump at every loss. |
| One disk of a dead history drew readers away from the live one | That the higher ID is the later truth | Readers follow a history only from a source that has a leader. |
| Readers that had been level were told that they had lost something | | The marker that stated the last commit stays before the jump. |

A short third reading found that we had left readers a way round: after 2 s without a leader, a new one took any history, and 19 of 20 then stayed on a dead disk. That is gone, so after a loss a new reader
needs a leader. It also refused to let us drop the test of a reader at a lost cold object, which we had first called a limit. That reader now gets an error. Our first form of it remembered a miss for ever, and a fourth
reader had it raised falsely in three ways; `MissingObjectTest` has them.

Three readings found twenty faults in a feature that had passed its own test. It is the least proven part of the system. It has since
been put in the model, which [found two more](bugs/loss-36-two-holes-that-the-model-found.md). What we left is in [the limits](../docs/promises.md#beyond-a-minority).
