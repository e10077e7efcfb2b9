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

This first step was reverted once (591b9942), because one released cluster in `ReleasedClustersIT` elected no leader. That did not recur once the test removed stale witnesses.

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

## The fifth way: a forged leader

A forged node was elected and sent its last batches to a node that lacked them. The two copies then outvoted the true one.
The rule is now: **a leader replicates nothing until its peers have had their say on all that it loaded and cannot prove.** It then commits nothing either, so no answer rests on a forged client table.

| Option | Verdict |
|---|---|
| The node does not stand until the vote is over | Rejected. Silence would have to count from the start, and the first node up after an outage hears only silence. |
| The leader withholds only the unproven bytes | Rejected. It would commit with the follower that has them, and judge retries and write checkpoints from forged state. |
| The leader replicates nothing | Chosen. It is one test where a follower's flow starts. |

Who may lead is unchanged, and so is the Spin model: to it, a leader that waits is a slow network, and a dropped segment is a cut log.
The withholding itself was modelled later, in [tail.pml](../verification/model/README.md#unproven-bytes). That found nothing new, and each of its four rules is needed.

Each part was taken out by itself, and these tests then failed:

| Part | Without it | Test |
|---|---|---|
| The leader waits | The forgery is served | `forgedTailIsNotServedThoughItsNodeLeads...` and four more |
| A peer answers for as much of a range as it has | A forged tail that is one batch longer than the true one meets no contradiction. The first step had this hole. | `forgedTailIsDisprovedByAPeerThatHasOnlyItsStart` |
| Silence counts only from when a reader or follower waits, and again at the first leadership | A node that starts alone clears its own tail | `silenceOfPeersThatHadNotStarted...` |
| What passed in silence gets no keyed hash while it is in memory | A second start takes it as proven. The first step had this hole too. | `forgedBytesThatPassedInSilence...` |
| One proven copy stops a forged leader | After a total power loss only the longest log can win, and it holds up the cluster for good | `forgedNodeThatAloneCanWin...` |

An uncommitted tail of another epoch is no contradiction. Its peer is waited for as if it were silent, because matching the leader's log cuts one of the two tails, and needs no replication. The next answer then covers what they share.

A wrong turn: at first one proven copy stopped any node. `UnprovenSegmentTest.onePeersWord...` failed, rightly, as that took the majority away while the third node was down. A follower now only withholds.

## Cost

A message's path is unchanged. The vote opens at the start, so it is usually over before there is a leader. These are simulated milliseconds, as the median and the worst of 30 seeds, with three nodes and messages in flight at the fault:

| From the fault until | Before | First step | With the leader's wait |
|---|---|---|---|
| an acknowledgment, after the leader dies | 32, 33 | 32, 33 | 32, 33 |
| a restarted follower serves | 35, 45 | 35, 45 | 35, 45 |
| a restarted leader serves | 77, 88 | 78, 89 | 77, 88 |
| an acknowledgment, after all are killed or lose power | 159, 174 | 159, 174 | 159, 174 |
| a node serves, after all start with a new key | 815, 836 | 78, 88 | 77, 88 |
| an acknowledgment, when the leader dies, one node restarts and the third lacks the tail | 179, 180 | 179, 180 | 556, 560 |

The last row is the fifth way's own situation, so its wait for the silent peer is the price of the rule.
A node hashes at most 256 MiB a second for its peers. So after an upgrade or a new key on all nodes, each loaded segment of 64 MiB holds up the first commit by about half a second. That follows from the constant, and was not measured.

## Under load

700 new seeds broke no promise. `kestrel chaos` ran kills, reboots and damaged tails on three nodes (seed 1464818434) and on five (seed 143502181).
Both first missed the 20 s limit for service, on four cores that other clusters were using. A node's process took 15 s or more to start there, and no election had been won, so no leader had waited.
Each seed was repeated once on eight other cores, and broke no promise.

## What remains

- **A tie.** If one sound and one forged copy are all that exist, and neither has hashes, neither is served or replicated. Nothing shows which is true. The operator ends it by removing the forged copy.
- **An only copy**, which is [an assumption](../docs/internals/assumptions.md#no-forgery-of-the-only-copy). That includes a copy whose peers are silent for 0.45 s, and batches that no peer has in that epoch.
