# Keyed hashes on the disk

**Problem.** [wrong-35](bugs/wrong-35-forged-segment-is-served.md) left two holes, each with a failing test in `ForgedSegmentTest`. A segment that was changed under
its checksums while its node was stopped was served until the scrub came, and the unfinished one until it was full. Reading showed a third: a node's
cold readers also read local segments, and skipped the check of strides.

## Options

| Option | Verdict |
|---|---|
| A reader waits while the segment is hashed | Tried earlier and undone: readers took the wait for a stalled node, and gave up. |
| Save the old 32-bit multiply-and-fold hashes | They were safe while nobody saw them. A file gives a forger thousands of outputs of a function with no proof and a 64-bit key. |
| SHA-256 of each stride under one signature, as the cold index has | A second SHA-256 of the stream: 0.77 ms a MiB, or a fifth of a core at peak. So the two tiers share the rule (another key means unknown, never forged), but not the hash. |
| The sealer makes the hashes | It sees only whole strides, so the unfinished segment would need a second pass. |
| One pass in the thread that records the commit, with UMAC's construction | Chosen. It gives the unfinished segment's hash every 10 ms, in a write that is made anyway, and the strides' hashes when the segment is full. |

A forger can delete hashes, and the folder then looks like an earlier release's. So hashes alone stop only a careless forger, and what has none must be
held against the peers. A seal has no key, which makes the node's own seal only one vote.

## What each part gains by itself

| Part | Gain | Test |
|---|---|---|
| `*.hashes` | A restarted node serves its archive at once, and finds a forged stride at the read | `restartedNodeServesItsArchiveWithoutHashingAnySegment` |
| The hash in `committed` | A forged unfinished segment is rejected at the start | `messageThatWasChangedInTheUnfinishedSegmentIsNotServed` |
| `SegmentProver` and `DigestVote` | Removing the hashes and rewriting the seal gains nothing | `forgedSegmentIsReplacedUnserved...` |
| `TailCheck` | Removing `committed`, or cutting the log short of its hash, gains nothing | `nodeWhoseUnfinishedSegmentWasForged...`, `forgedTailIsNotServed...` |
| The waiver after 3 s | Nodes with different damage in one unproven segment can still repair each other | `nodesRepairEachOther...` |

## Cost

Medians of 2,001 passes over a cached MiB, on a crowded host:

| Pass | µs a MiB |
|---|---|
| The old hash, which the sealer no longer computes | 117 |
| NH, reading the buffer word by word | 169 |
| NH, from a copy of each 4 KiB in an array | 68 |
| CRC32C, so that a bit that flips in memory cannot condemn the disk | 27 |

So the stream costs 95 µs a MiB where it cost 117, in a thread that no message waits for. A segment costs one more synced block. The peak rate was not measured again.

## What went wrong on the way

- At first every segment without hashes was withheld. With the simulator's small segments, memory is overwritten between two looks of the hasher, and 18 tests of lookups and
  catch-up failed. A segment that this process wrote now needs no proof, and the sealer fills in hashes that were missed.
- Each vote waited half a second for silent peers, so four empty nodes took over 5 s to copy from a sole survivor. Silence is now remembered for each peer.
- That was not enough. Strides that were read ahead while their segment was unproven stayed in the feed's cache as failures, and each cost its reader 100 ms. They are now read again.
- A hash that ended before the loaded segments counted as missing, and held up an ordinary start after a power loss by half a second. Its end is now signed, so it can be recognised without its bytes.
- The change moved the simulator's timing, and the test of a majority with slow paths to the store, in `OffloadScenarioTest`, went from 2 slow seeds of its 16 to 4, which fails it.
  Over 48 seeds it was slow on 5 before and on 6 after, so the shortfall seems older. In the one seed that was traced, the uploads moved to the slow nodes. This was [mended afterwards](upload-lease-and-slow-readers.md).

## What remains, and why

- **A forger who has `node.key`, while no peer answers.** In one run the node committed X. In the other it committed Y, and the forger wrote exactly the files of the first run. The node
  sees the same in both, and must serve in the first. With peers it could ask before every read, but that key also lets the forger answer as any peer.
- **Hashes removed and the seal rewritten, while no peer answers.** The first run is an earlier release's folder that is the only copy. The same holds with a damaged stride in place of the seal.
- **The log beyond the last record.** In one run a leader wrote X and died before it sent or recorded it. In the other a forger wrote X there. Only a keyed hash in each message's own write
  could tell them apart, and only if older records could not be put back. Where peers have those bytes, `TailCheck` finds the difference, but does not withhold them meanwhile. That is a choice:
  every node has such bytes after a power loss, and all would wait for each other. [They are now withheld](comparing-unproven-bytes.md).

The Spin model is unchanged. A rejected segment is damage that ends a log before its recorded commit, which `CUTS=1` covers.

## Seeking in segments without hashes

`LongHistoryIT` failed with 35 strides read for each seek, against its limit of 29. Each probe of a bisection that met an unproven segment had that segment
hashed whole, and began the search again. After an upgrade that is 64 MiB for each of some 20 probes. Probes are now only hints, and the two that enclose
the answer are read again as proven bytes. That costs every search by time or number two more strides. The test passes unchanged.

## An attempt to close the rest of wrong-35, which was merged only later

Nodes asked each other for the SHA-256 of a range, on the port that answers for seals. A digest serves nothing, so nodes that withhold the same bytes no longer wait for each other.
In the simulator that closed the damaged segment's window and that of the last 10 ms, and 300 seeds broke no promise. But one of the 11 released clusters in `ReleasedClustersIT` then elected no leader.
That failure was not traced, and the full suite did not run, so the change (929d9a19) was reverted. The disk was marked as lost, which a witness left by an
interrupted run of that test would explain, as the cluster's ID is fixed. The test now removes such a witness first. The attempt showed three more ways in which forged bytes are served, which have [since been closed](comparing-unproven-bytes.md):

- A start publishes its commit before `TailCheck` exists, so only the batches after that commit are ever withheld. Withholding must begin when the log is loaded.
- `CommitRecorder` hashes bytes that are withheld, so a second start takes them as proven. The hash must stop where withholding starts.
- A forged node that is elected sends its last batches to a node that lacked them, and the two outvote the true copy. Only a comparison before it leads would close that.

The window when all nodes have a new key at once could not be reproduced: the early publishing lets the peers compare their bytes.
