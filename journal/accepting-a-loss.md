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
A freshly formatted disk counts only for a candidate whose log has no messages, or `format` would be a way round.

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
longest log founds the history, and names the incarnations that are present. They are in good standing at once, as none has promised anything in that history. Only a log that reaches the history's start may stand, so
the empty ones cannot outvote it. With the flag on several nodes there is still one founder, and in a cluster that can go on the flag does nothing.

Segments that are finished after a loss have the history's ID in their names in the cold tier. We had planned to move the old history's surplus objects aside, but that cannot be done safely before it is known
that there is a loss, and a surviving part of the old cluster could upload more.

**Not covered.** The model leaves this out, and the random simulator stays within a minority. `AcceptLossTest` is its own seeded test.
