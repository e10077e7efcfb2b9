# Comparing unproven bytes with the peers

**Problem.** [The keyed hashes](keyed-hashes-on-disk.md) left windows in which a node served forged bytes though a peer had the true ones (wrong-35).
They had one cause. A node could only see a peer's bytes through that peer's feed, and a feed sends nothing that it withholds.
So nodes that all withheld the same bytes would have waited for each other, and each case had a rule to stop waiting.

## Options

| Option | Verdict |
|---|---|
| Feeds send withheld bytes to peers | Rejected. A repair or a catch-up would take them too, and a flag to prevent that would be tested on every send. |
| Put a segment together from several nodes' strides, and check it against the seal | Rejected. It fails when all nodes lack the same stride, which is the reproduced case. |
| Ask the peers for the SHA-256 of a range, on the port that answers for seals | Chosen. A digest serves nothing, so a node can answer while it withholds. It adds two messages. |

`RangeVote` counts each copy as one vote. A majority decides at once. Otherwise the node waits 0.45 s for silent peers, and serves the range unless one has other bytes.
Only a majority with one and the same other digest condemns a copy. Before, any majority that differed did.

## What each change gains by itself

The tests are in `PeerComparisonTest`. Each of these served a forged message before.

| Change | Window that it closes | Test |
|---|---|---|
| `StrideCheck` votes on each stride, where the whole segment was waived | A segment without hashes whose other damage lasts for 3 s | `forgedStrideIsReplacedUnserved...` |
| `TailCheck` withholds whatever no hash covers | The last 10 ms before a crash | `messageThatWasForgedInTheLastMoment...` |
| Withholding begins when the log is loaded | The start had published its commit before `TailCheck` was made, so only the last batches were ever withheld | `disputedTailIsNotServedAfterASecondStart` |
| The keyed hash stops at what is withheld | A node hashed disputed bytes, and its next start took them as proven | The same test, which fails without either change |

The last two were not known. The fourth was found by reading, and the third because the fourth's test still failed after its fix.

## Wrong guesses

- The window when all nodes have a new key at once could not be reproduced in the old code. The early publishing hid it: the peers served each other what they were meant to withhold.
  `forgedTailIsNotServedThoughAllNodesHaveANewKey` therefore passed before too, and only guards against a return.
- The first version closed a vote when silent peers had let it pass. The first node to start after a power loss would then never have been found out. Such a vote on the tail now stays open.

## Cost

A message's path is unchanged. A node that restarts after a crash serves about one round trip later, or up to 10 ms if it first has to learn the commit. It waits 0.45 s if no majority confirms the bytes and a peer is silent.
After a power loss that can also hold up the first commit, as a leader sends a lagging follower nothing that it withholds.
A node hashes at most 256 MiB a second for its peers, so after an upgrade each loaded segment of 64 MiB takes about half a second when three nodes ask at once. These times follow from the constants, and were not measured.

## What remains

- **A forged tail that is copied before it is known to be committed** (wrong-35). The forged node is elected and sends its last batches to a node that lacked them. The two copies then outvote the true one.
  The fix is to compare uncommitted bytes, by epoch, before a node leads. That puts a wait into elections and needs the Spin model, so it was not attempted.
- **A tie.** If one sound and one forged copy are all that can be read, and neither has hashes, neither is served. That takes two bad disks of three, or lasts only while the third node is down.
  The operator ends it by removing the forged copy.
- Peers that are silent for 0.45 s count as out of reach, which is [an assumption](../docs/assumptions.md#no-forgery-of-the-only-copy).
